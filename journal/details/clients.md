# Using a volume: details

Rare cases and exact rules that [the manual's page](../../docs/clients.md) leaves out.

- A device of `varve attach` goes on only with the disk that it was made for: the live volume, or the same read-only moment. It keeps its connection when the splitter is replaced.
- One NBD request covers under 4 GiB, so a client trims 16 TB in a few thousand.
- Writes that a client left unanswered when it died are made in order, or not at all. A client that connects after it waits until they have ended.
- To relay NBD, listen on TCP. There, give a standby guest or the target of a live migration QEMU's `reconnect-delay`.
- On a thin primary, a resize and a restore take no space for their zeros either. A device that cannot zero by itself is read instead, and written only where it holds data.

## Devices

| What happens | The device |
| --- | --- |
| The volume comes back smaller, or the socket serves another disk | I/O waits |
| `attach` is stopped | Is removed once nothing has it open. Until then, a new `attach` takes it over |

With `--connect` on the socket of [`varve serve`](../../docs/recover.md#running-from-a-moment-at-once), a past moment appears as `/dev/varve-past/orders/data@ID`. It gets no link under `/dev/disk`.

## Moving a running guest without libvirt

To protect a running guest, give the splitter an empty primary of the disk's size, and let QEMU copy the disk onto it.
Send these to its QMP socket, the last once `query-block-jobs` says `"ready": true`:

```json
{"execute": "blockdev-add", "arguments": {"driver": "raw", "node-name": "protected", "file": {"driver": "nbd",
  "server": {"type": "unix", "path": "/run/varve/nbd.sock"}, "export": "orders/data", "reconnect-delay": 86400}}}
{"execute": "blockdev-mirror", "arguments": {"device": "virtio0", "target": "protected", "sync": "full"}}
{"execute": "block-job-complete", "arguments": {"device": "virtio0"}}
```

Moments before the switch hold a half-made copy, so mark the switch with a bookmark. Then change the guest's
command line, or its next start uses the old disk.

## Thin primaries and large sectors

**Thin primaries** stay thin, unless the client sends `NO_HOLE`. An LVM thin volume cannot zero a range by itself, so a large TRIM takes as long as reading the range.
The space returns to the pool if the splitter runs as root. The pool must zero new blocks, as it does by default.

**Sectors of 4,096 bytes** are exported as the minimum block size. `varve attach` follows that, and a QEMU device needs
`logical_block_size=4096,physical_block_size=4096`. History does not record the sector size, so served moments and restored files have
small sectors. `varve attach` still uses large ones if the disk's GPT does.
