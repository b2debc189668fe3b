# Hosts' edge cases: details

Rare cases and exact rules that [the manual's page](../../docs/hosts.md) leaves out.

## Starts

Volumes start one by one, and one whose primary hangs starts when that answers. A running splitter locks its primaries and its state directory. SIGTERM stops it cleanly, even while a primary hangs at its opening.

| What happened | At the next start |
| --- | --- |
| The primary has another owner or device number, or the host's clock has jumped | No gap. The volume may be [compared](../../docs/primaries.md#comparing-a-primary-with-its-history) |
| A crash, and the primary cannot be read where a write was under way | A gap, until that piece can be read or has been written |
| A crash, and the primary has grown | The added room is copied inside a gap |
| The cluster lost saved writes | The primary has them, and is copied in full inside a gap. A running splitter does this at once |
| Another splitter is serving the volume, even the one of which this host is a clone | It is refused. But if the other does not answer for 2 s, with no failover in that time, the new one takes over, if the rows above allow it, and the other stops serving that volume |
| A splitter before 0.4.0 crashed, and the primary lacks writes that were saved | It is refused. If a point has every write, and a comparison of the whole primary finds no byte that history lacks, the refusal names the `restore --onto` that brings them back. Otherwise, as during a gap, restore nothing onto it: the primary may have the only copy of some. The `--supersede TIME` that it names always keeps the primary as it is, with every flushed write. This check may need the store |

As a container's first process, `varve` passes signals on and reaps orphans, and a child does the work.

The splitter accepts connections once all volumes have started, or after 5 s if at least one has. A client of a volume that is still starting waits.
The splitter exits with an error when it has no volume left to serve.

| Situation | What happens |
| --- | --- |
| A reverted or cloned host of a `gap` group cannot reach the cluster | It may start alone, and stops serving that volume once it reaches the cluster |

## Copies

What the host trims or overwrites during a copy, 256 KiB or more at a stretch, is not read at all. Copies and comparisons read past the host's page cache.
Each host that copies adds its own allowance to the backlog, and stops there while the store is down.

All groups' writes queue behind a copy on their way to the store, so copies are held back:

| Situation | What happens |
| --- | --- |
| A host's copies are ahead of the store by 512 MiB, or by a minute of shipping if that is more | First copies wait, and so do resyncs of over 8 GiB |
| The journals are over half full | First copies and resyncs slow to 1 MB/s |

A block device does not report its holes, so they are read too.

## Replacements

A splitter of 0.1.0 cannot be replaced.

| Situation | What happens |
| --- | --- |
| A volume without clients is given another primary | That disk is first compared with `latest`, while the old splitter serves on, and is refused if it differs. One that `--from` speaks of is checked only after the replacement |
| The old splitter still waits for a primary to open | The new one waits in its place. Clients that wait for that volume are disconnected |
| The cluster cannot be reached | Refused, with exit code 3 |
| The old splitter cannot open one more file for each client | Refused |
| A write of a fill hangs on its primary | Refused. The other volumes' requests wait for about 11 s |
| A retired volume is left out, and the new splitter fails | The old one serves on without that volume, which stays retired |
| The new splitter hangs while it starts its volumes | It is killed after about 15 s |

The two splitters must run as the same user, in the same network namespace. If none is running, `--replace` is an ordinary start.

| Situation | What happens |
| --- | --- |
| A volume that has clients is left out, or is given another primary | Refused. Disconnect the clients first |
| An added volume's primary or group is missing, or a primary does not answer for 15 s | Refused |
| The cluster is unreachable, etcd has no quorum, or the state directory takes no writes | Refused |
| A volume is frozen, stalled, or being resized or rolled back | The replacement waits for up to 30 s, and is then refused |
| `--listen` has changed | Connected clients stay. If the new address overlaps the old, as `0.0.0.0` does on the same port, go through another port in two replacements |

## Freezes

| Situation | What happens |
| --- | --- |
| A splitter is being replaced | The command waits for its successor |
| A volume is added while the hosts freeze | There is no bookmark |
| `freeze` fails, `timeout` passes, or the splitter stops | `thaw` runs. A `freeze` that has not succeeded is killed first, with all that it has started, daemons too, and `thaw` waits until those have ended, which in a stall takes as long as the stall |
| `thaw` fails, or is killed after `timeout` | It runs again, after 1 s and then less often, down to every 5 minutes. That ends when it succeeds, at the next freeze, or when you remove `GROUP.frozen` from the state directory. Its time does not run while the host's writes are stalled, or while the splitter looks for earlier commands. What it has started in another session, as a server or `su -c` is, is never killed, and nor is what waits for that |
| A host's config has a mistake | There is no bookmark |
| The splitter crashes | `thaw` runs at its next start, while the volumes are served. A `freeze` or `thaw` that is still running is killed first |
| You press Ctrl-C once | The command finishes first |

| Situation | What happens |
| --- | --- |
| A host does not answer, or its splitter is stopped | No host is frozen, and there is no bookmark. The application may still be running there |
| An earlier `thaw` is still running | There is no frozen bookmark until it ends. The error names its process |

## In a container

`varve` can be the first process, and needs no init. Keep `/dev/shm` across restarts, or the splitter's downtime [may be unproven](../../docs/overload.md#a-silent-host).
If `/var/tmp` is read-only, scratch files go to `/tmp` or `/dev/shm`, so give a large restore [`--scratch`](../../docs/recover.md#memory-and-scratch-space).

## Resizing

If the added room already holds data, that data is kept, and copied inside a gap.

Before a shrink, Varve reads the part to be cut off back from the store, and finishes any pending [comparison](../../docs/primaries.md#comparing-a-primary-with-its-history).
A splitter without root cannot see all other writers, so it always compares the whole primary first. A shrink is refused while another program has the primary open for writing.

## Disks that are in use

A restore also refuses a target that is open for reading. Only root sees which devices other users have open.

## A primary that fails

After a failed write, the gap stays open until the primary has worked for 2 s, or up to 32 s after repeated failures. While a range cannot be read, `varve verify` fails.
