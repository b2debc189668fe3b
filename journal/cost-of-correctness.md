# What the fixes cost

Each bug's file says what its fix should cost. Those of 0.3.0 were measured all together, which cannot say what each costs by itself. [The last section](#the-fixes-after-7a430f0c) lists the costs of later ones.

## Method

An idle machine of 32 cores (AMD EPYC), optimised builds, the two commits in turn, three runs each. `varve-lab up --journal-size 4GiB` with its default slow store, and one volume of 1 GiB in a file. fio's NBD engine on a Unix socket
runs each load for 4 s, in the table's order, with data that compresses to half. Then `wait --shipped`, and `restore --from-store`, whose image must equal the primary.

| | 619139f | f71fcd7 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,312, 1,286, 1,322 | 1,378, 1,273, 1,208 |
| Random writes of 8 KiB, 32 at a time | 17,603, 17,148, 17,903 | 18,937, 18,555, 17,723 |
| Random reads of 4 KiB, one at a time | 9,138, 9,577, 8,105 | 8,803, 7,772, 10,060 |
| Writes of 256 KiB, 8 at a time | 1,893, 1,833, 1,552 | 1,813, 1,510, 1,690 |
| Until all is shipped, in s | 5.4, 4.4, 3.9 | 5.0, 5.2, 5.0 |
| The restore, in s | 2.6, 2.8, 2.8 | 3.3, 3.0, 2.7 |
| CPU seconds of the whole run | 101, 91, 86 | 94, 88, 89 |

## What it shows

The ranges overlap in every row. The medians are worse for lone writes (3%), lone reads (4%), large writes (8%), shipping (0.6 s) and the restore (0.2 s). We had expected lone reads to lose much more, since
[they now wake a worker](bugs/small-read-of-a-stuck-disk-stops-the-host.md). The later shipping would fit [the proof of the bucket in each commit](bugs/one-node-ships-to-the-old-bucket.md), but three runs do not show that.

## The later fixes

The same method, after about sixty more fixes.

| | 619139f | 1c0cf75 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,343, 1,315, 1,310 | 1,314, 1,286, 1,154 |
| Random writes of 8 KiB, 32 at a time | 17,056, 19,125, 19,936 | 18,174, 18,801, 18,952 |
| Random reads of 4 KiB, one at a time | 9,757, 9,592, 8,586 | 9,430, 8,309, 8,747 |
| Writes of 256 KiB, 8 at a time | 2,014, 1,932, 1,684 | 1,900, 1,758, 1,985 |
| Until all is shipped, in s | 5.4, 4.8, 4.2 | 4.5, 5.2, 5.4 |
| The restore, in s | 2.6, 2.7, 2.9 | 3.6, 3.3, 3.5 |
| CPU seconds of the whole run | 97, 93, 93 | 96, 96, 99 |

The restore is now slower in every run, by 0.8 s in the median. We have not traced which fix costs that, nor whether it grows with the volume.
The other ranges overlap. Their medians are worse by 2% for all three kinds of write, 9% for lone reads, and 0.4 s for shipping.

## The latest fixes

The same method, after about fifty more.

| | 619139f | a6d6a68 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,466, 1,295, 1,151 | 1,343, 1,352, 1,253 |
| Random writes of 8 KiB, 32 at a time | 13,611, 19,881, 17,505 | 17,883, 20,164, 19,108 |
| Random reads of 4 KiB, one at a time | 8,747, 9,433, 9,029 | 8,769, 8,990, 8,281 |
| Writes of 256 KiB, 8 at a time | 1,858, 1,605, 1,781 | 1,822, 1,890, 1,593 |
| Until all is shipped, in s | 4.8, 4.6, 4.2 | 4.9, 6.0, 4.5 |
| The restore, in s | 2.7, 2.8, 2.7 | 3.2, 3.2, 3.0 |
| CPU seconds of the whole run | 100, 88, 89 | 95, 99, 92 |

The restore is still slower in every run, now by 0.4 s in the median. The other ranges overlap. The medians are worse by 3% for lone reads, 0.3 s for shipping and 7% for CPU.

Not measured: a rollback, which now [reads back what it overwrites](bugs/rollback-over-damaged-history-cannot-be-undone.md); writes during a first copy or a fill, which are now synced; several TCP connections to one export; a start after a crash; collection of a large store.

## The last fixes, and reduction

The same method, after about thirty more. Each run then also sent two captures of 300 MB through `-m bench.streams` at 50 MB/s (`SEED=7 TEXT=/usr/share/fpcsrc`), so its CPU seconds are not those of the tables above.

| | 619139f | b7d9ec53 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,454, 1,353, 1,162 | 1,224, 1,247, 1,124 |
| Random writes of 8 KiB, 32 at a time | 19,756, 19,091, 16,610 | 17,949, 17,565, 13,691 |
| Random reads of 4 KiB, one at a time | 9,784, 9,083, 8,202 | 7,484, 8,484, 8,366 |
| Writes of 256 KiB, 8 at a time | 1,972, 1,618, 1,782 | 1,626, 1,577, 1,787 |
| Until all is shipped, in s | 4.3, 4.4, 4.6 | 5.3, 5.2, 5.6 |
| The restore, in s | 2.6, 2.7, 2.7 | 2.9, 2.7, 3.1 |
| Host bytes for each uploaded byte: LevelDB | 9.41 each time | 9.41 each time |
| Rotated logs | 5.27 each time | 5.27 each time |
| Highest lag, in s: LevelDB | 14.6 each time | 16.6, 14.6, 14.6 |
| Rotated logs | 14.6 each time | 16.6 each time |
| CPU seconds of the whole run | 201, 205, 211 | 221, 220, 226 |

Reduction is unchanged on these two streams. Every other median but LevelDB's lag is worse: by 8 to 10% for the four loads, whose ranges overlap, and by 0.2 s for the restore.
Shipping (0.9 s), the logs' lag (2 s) and CPU (8%) are worse in every run. We have not traced which fixes cost that.

The restore's loss was [traced later](every-feature.md#why-a-small-restore-from-the-store-became-slower), and most of it won back.

## The fixes after `7a430f0c`

No benchmark compared these commits. *Timed* means a measurement, all of them rough. *Counted* means that the figure follows from the code, and nobody has measured what it does to a workload.

### Work and space

| Fix | Cost | How known |
| --- | --- | --- |
| [Reading new packs back](reading-back.md#cost) | MB for each CPU second: pages fell from 338–401 to 299–394, noise from 107–124 to 78–109, and gzip from 5 to 3 | Timed, with `-O1` on a very busy machine |
| | A batch keeps its writes in memory until it is read back | Counted |
| [Verifying bases](bugs/new-writes-lean-on-a-rotten-base.md) | Two requests for each base every six hours. A commit waits up to 5 s for them. Neither the store's bill nor `varve plan` includes that | Counted |
| [Seals in etcd](etcd-damage.md#cost) | 12 bytes for each value. A member lists itself and one other every ten minutes | Counted |
| [A node's mark in etcd](bugs/etcd-override-is-unchecked.md) | One more key in each commit, so a transaction has room for 126 operations. One synced page for each batch of commits, which a commit waits up to 100 ms for, also in a failover. Two more reads a second for each node | Counted |
| [Comparing by 64 bits](bugs/comparisons-rest-on-32-bits.md) | A check reads whole pieces in the packs' order, fetches each pack's sums, and downloads packs from before 0.4.0. A background comparison repeats a span in which it found something | Counted |
| [Judging a replacement's disk](bugs/replacement-refuses-some-disks-too-late.md) | A device that `--replace --fill` moves to is read twice | Counted |
| [Noticing a bucket that was put back](bugs/rolled-back-bucket-is-not-detected.md) | Six listings of versions in each round of a search for a catalogue. If they hang, 10 s once in five minutes | Counted |
| [Backdated markers](bugs/backdated-markers-defeat-as-of.md) | `--as-of` downloads a hidden version once more | Counted |
| [A mirror's scrub](bugs/mirror-neither-scrubs-nor-locks.md) | It downloads itself each month, unless the store verifies in place | Counted |
| [Withdrawing a grant](bugs/clone-grant-cannot-be-withdrawn.md) | A call to the leader and a read of etcd for each read of another host's volume | Counted |
| [Revocations](bugs/one-lost-object-forgets-every-revocation.md), [interrupted moves](bugs/interrupted-move-waits-for-another-adopt.md) | Twice the requests for each list. One read of etcd a minute for each node | Counted |
| [A pack that may come back](bugs/pack-that-comes-back-does-not-serve-its-text.md) | One more listing of etcd in each collection, which also downloads such earlier versions. One that never returns holds space until nothing may copy from it, or until `gc --accept-loss` | Counted |
| [Salvage](bugs/drain-never-ends-beside-an-open-gap.md) | While a gap is open, the tail of a silent copy that has writes is read every 5 s | Counted |
| [Announcements](bugs/stale-announcement-is-replayed.md), [silent hosts](bugs/dead-host-and-dead-node-hold-a-slow-groups-latest-back.md) | A splitter's first announcement takes two calls. A failover beside a long-silent volume takes one more round of clock readings | Counted |

### Waits and refusals

All of these are counted.

| Fix | Cost |
| --- | --- |
| [Checked reads](checked-reads.md#what-it-costs) | On a disk that nothing has verified, first reads wait for the store. A range that history has lost holds its reader for two minutes. A crash during a check delays the start by up to 7.5 s. After a restart inside a gap, moments are unproven until the check ends, even if nothing was read |
| [A leader that stood still](bugs/every-copy-reverted-is-called-exact.md) | If a `slow` group's host is dead while its leader stands still for over 2 s, the group's later moments stay unproven until that host returns or its volume is retired |
| [A bound on what is uncommitted](bugs/large-writes-deadlock-two-logs.md) | A node's logs keep at most a quarter of its journal so. On 64 MiB, eight logs that wait for a dead node hold up that leader's others until they fail over |
| [Copies that are cut off](bugs/paused-machine-mislabels-history.md#closed-copies-that-are-cut-off) | If half of the nodes are out of reach and every copy is then lost, all times since are refused, and not only the last 2 s |
| [Dating a step of the clocks](bugs/times-just-after-a-step-back-give-earlier-writes.md) | Up to one round of times before the step is refused too: about a second, or 10 s in a large cluster |
| [etcd's barrier](bugs/rejecting-firewall-fools-the-barrier.md) | A member's restart takes 150 ms more. One of five that restarts beside a stopped one waits 5 s, and joins anew |
| [Silent nodes at an adoption](bugs/adopt-drops-the-journals-of-stopped-nodes.md) | A second site needs `--accept-loss` if as many nodes are silent as a group has copies, unless it had run for ten minutes before the bucket's last commit |
| [Retries in an adoption](bugs/adopt-fails-on-an-unanswered-change.md) | With etcd or the store down for good, `adopt` fails one or two attempts later |
| [A standby's expired moment](bugs/standby-overwrites-unseen-writes.md) | What it saves of a device takes room |
| [A clone on a slow store](bugs/slow-node-stores-a-clone-again.md) | A batch of duplicates may wait 20 s, and not 3 |

A model tester met these on the real programs, once each:

- All nodes were paused for 3 s while one host of a group was dead. The live host's later moments stayed unproven, even after the dead host's volume was filled again, and `status` showed only the lag.
- A `slow` group's volume moved back to a host that had crashed. The moments until that started stayed unproven, though it had never been bypassed.
- The rollback that mends a disk which failed its check exits with 1 until the full copy has ended. The application is stopped meanwhile.
- After all five members of etcd were killed, the four that returned were all up after 17 s. That one is timed.

## The fixes of 0.6.0

`-m bench.peers --subjects varve qemu-nbd --jobs commit8k commit8k-eight zipf8k seq256k --rounds 1 --effort auto --seconds 3 --megabytes 1600`, on an idle virtual machine of 32 cores. 0.5.0 and `4b3bfb7e` took
turns, three times each. Every result was restored and compared.

| | 0.5.0 | `4b3bfb7e` |
| --- | --- | --- |
| `commit8k`: a second; over qemu-nbd's | 1,417, 1,323, 920; 0.56, 0.65, 0.44 | 1,091, 1,385, 1,108; 0.59, 0.59, 0.56 |
| `commit8k-eight` | 6,017, 5,532, 5,196; 0.75, 0.68, 0.76 | 4,800, 5,430, 4,764; 0.68, 0.73, 0.74 |
| `zipf8k`: MB/s; CPU s/GB | 158, 150, 154; 36, 35, 34 | 155, 152, 142; 38, 36, 41 |
| `seq256k`: MB/s; over qemu-nbd's | 463, 447, 379; 0.63, 0.51, 0.50 | 409, 308, 361; 0.61, 0.42, 0.55 |
| Its p99, ms; CPU s/GB | 7.8, 9.1, 9.8; 15, 15, 18 | **11.7, 17.4, 12.5; 18, 23, 20** |

qemu-nbd was itself 6 to 12% slower in three jobs of the new commit's turns, so the rates neither show a cost nor rule one out. Large writes probably do cost more. We guess at [reading packs back](reading-back.md), and did not time
the changes apart.

On that machine a cold release build took 103.9 CPU minutes and 864 MB at 0.5.0, and 37.4 and 308 MB at `4b3bfb7e`, once each.
