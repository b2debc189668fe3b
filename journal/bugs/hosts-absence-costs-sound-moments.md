# A host's absence costs sound moments

**Found by** a model tester, and by the seeds 8200858 and 8205112. **State:** fixed.

## How it showed

| Fault | What stayed refused for good |
| --- | --- |
| Hosts and nodes are killed together, and all return unchanged | The time from the log's last record until the restart |
| One host of a `gap` group reboots | Its downtime, even for another host's volumes with `--volume` |
| A `slow` group's only host is killed, another joins, and the first returns | The time in between, even for the newcomer's volumes |

## Killed together

A comparison that found nothing proved only the moments from the restart on. [We had argued](../doubt.md) that it misses a write which the primary has lost too.
But a primary keeps every acknowledged write, so that takes a host's disk, its state directory, every journal and etcd, all forgetting together. Later moments were served in that case anyway, so the rule refused every power cut for the sake of a limit. It is gone.

## One host's absence

The log had one list of unproven stretches. Those that say only "this host may have written alone" are now kept by volume, in `unproven_volumes`, and `--volume` drops those of other volumes. The whole group stays refused, since it could be torn.

| Where to keep them | |
| --- | --- |
| In the one list, with a second that explains parts of it, as for first copies | Every other writer of that list would have to cut the explanation, or `--volume` would serve its moments |
| **In a list of their own** | Whoever copies verdicts without it, as etcd's note does, makes them count for every volume, which only refuses more |

## The downtime of an only host

Once no bypass can begin at a start, could a `slow` group's only host prove its downtime after a crash? After a kill it does, and now also after a clean stop that the cluster did not hear, with or without a reboot.

After a crash of its machine it cannot. The running splitter may have been cut off and bypassed, and the host then put back to a snapshot from the moment of the cut. That leaves the same disks and messages as a power cut at that moment, and needs no bypass at a start.

## Test

`tests/unit/splitter/host_away_test.cc`. The simulator's judge asks for the same.

## Checked by a model reader

**"The downtime of an only host" holds.** A power cut, and a bypass that a snapshot from the moment of the cut has undone, leave the same disks and the same silence. What tells a kill from those is the kernel's memory, which a reboot takes.
Only the time until the host's last promise runs out can be proved, and that is served. This is the limit of a silent host that returns after a reboot, so nothing is added.
