# Protecting a virtual machine: details

Rare cases and exact rules that [the manual's page](../../docs/vms.md) leaves out.

- The last point before `vm release` is one moment of all the disks. If the guest is protected again, that point is pinned for a week.
- A half-protected guest has no point. A half-released one has its last point from when the release began.
- A guest whose command was cut short can be restarted. If it was being throttled, that lasts until a command is run again.
- With the packaged unit, `vm protect` enables each device's `varve-attach@` unit, and libvirt lets the guest open only that device.
- The splitter asks libvirt about each of its guests every 5 s, or every second in turn if it has more than five. It also reports a fault that only the stored definition has, which holds from the guest's next start.

## Throttling and libvirt

If a disk has I/O limits of your own, the command does not throttle the guest, and waits for a quiet moment instead.

| The splitter | The guest's disk |
| --- | --- |
| Is the package's `varve-protect` unit | [A device on the host](../../docs/clients.md#a-block-device-on-the-host), `/dev/varve/orders/db7-vda`. Keep the host's LVM away from it, with a `global_filter` that rejects `/dev/nbd` |
| Was started in another way | An NBD disk on the splitter's socket. QEMU's user must be able to open that socket, and can then reach all of the host's volumes |

Either way, requests wait while the splitter restarts. For an NBD disk under libvirt before 9.2, Varve arranges that through QEMU's monitor, so libvirt calls the guest tainted.
That takes about a second after each start of the guest, and a crash of the splitter in that second causes I/O errors.
