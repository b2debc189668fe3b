# Hosts and volumes: details

Rare cases and exact rules that [the manual's page](../../docs/hosts.md) leaves out.

The splitter makes its socket's folder if that is missing. It refuses a new volume's file that is a qcow2 image: convert that with `qemu-img convert -O raw`, or use `varve vm protect`.
It never uses a block device's page cache. Another program that reads the device without direct I/O does no harm, but may see old bytes.

## Adding and removing volumes

The options of `volume add` hold only for the volumes that are named with them. It returns once each is served, or has been refused and left out.

| Situation | What happens |
| --- | --- |
| The command or the splitter is killed | Give the command again. An `add` goes on without its command |
| The volume has failed, say because its disk was missing at a start | `add` starts it again. For another disk, `remove` it first |
| The volume has a client, or is frozen, bypassed, or being resized or rolled back | `remove` refuses |
| `--from GROUP@POINT` would leave others of the splitter's volumes of that group as they are | `add` refuses. Remove them all and add them in one command, or give `--from GROUP/VOLUME@POINT` |
| The cluster cannot be reached | Both exit with 3, and change nothing |
| You remove a volume that the splitter's command line names | It is left out, with a warning at each start, until you add it again or the command line changes for it |
| The command line later gives an added volume another primary | The command line counts, and the addition is forgotten. A new `--from` or `--supersede` there counts for the same primary too |

## The rest

- A replaced splitter exits with 0. The wait of a replacement grows with the number of volumes.
- A volume whose group was deleted stays unprotected after restarts too.
- Freeze and thaw commands run without a terminal. They get the splitter's environment, but not the store's keys, or what systemd meant for the splitter, such as `NOTIFY_SOCKET`.
- A scheduled bookmark that is made late is named for when it was made.

Changes to `--tls-certificates` count for new connections within seconds. `status` reports the end of the server's certificate, or the authority's, a month ahead.

If the splitter is killed in the middle of a write, its second process, `varve-finisher`, completes that write. History is made to match the primary before the volume is served. The moment before is pinned because a clone of the host would look the same. A splitter may be started with no volume at all.

A scheduled bookmark that was missed is made late.

## Ending protection

| The administrator runs | The application sees |
| --- | --- |
| `varve group delete` | Nothing. If the group is created again, the splitter's next start protects the volume in it |
| `varve volume retire`, while the splitter is in contact | Nothing |
| `varve volume retire` while the splitter is silent, or `varve volume move` | I/O errors once the splitter hears of it, since another host may be running the same application |
| `varve credentials revoke` | [A stall](../../docs/overload.md). Overwrite the config with a new one for the same name, and protection resumes without a restart |
