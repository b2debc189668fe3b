# The leads that 0.2.0's testers left

Model testers and reviewers of 0.2.0 listed what they had seen once, only read, or never explained. This is what became of those that could be a loss or a wrong answer.

| Lead | On the real programs |
| --- | --- |
| A group that is made again is called deleted | Shown, with two more behind it: [open](bugs/node-without-etcd-calls-a-remade-group-deleted.md) |
| A kill between the renames of `restore --to` | [Shown and fixed](bugs/restore-killed-while-naming-cannot-go-on.md) |
| `--onto` cuts a file that has two names | [Shown and fixed](bugs/restore-onto-two-names-of-a-file-cuts-it.md) |
| A volume that is retired in a handover is added again | Shown in five tries of six, and no bug. The successor's command line names the volume, and the manual says that the next start adds it anew. The client kept its disk each time |
| A freeze outlives a killed splitter | [Shown and fixed](bugs/freeze-outlives-its-crashed-splitter.md) |
| A finished fill cuts a grown file | [Shown and fixed](bugs/finished-fill-cuts-a-grown-volume.md) |
| A short answer without a length is taken as whole | [Shown and fixed](bugs/cut-body-without-a-length-is-called-damage.md) |
| A fenced cluster without etcd gives the adopter's catalogue | [Shown and fixed](bugs/fenced-cluster-without-etcd-restores-the-adopters-bytes.md) |
| etcd's recovery retires a volume that never shipped | [Shown and fixed](bugs/etcd-recovery-takes-an-added-volume-away.md) |
| Old journals open a false gap after `adopt` | [Shown and fixed](bugs/old-journal-opens-a-false-gap-after-adopt.md) |
| While the log's time stands still, a silent host goes unseen, and a dead rollback keeps clients out | [Both](bugs/dead-gap-host-goes-unseen-after-a-clock-correction.md) [shown and fixed](bugs/dead-rollback-keeps-clients-out-while-time-stands-still.md) |
| A leader that is reverted with its memory has its older log believed | [Shown, and fixed in part](bugs/node-reverted-with-its-memory-cuts-the-log-short.md) |
| The limit of 20,000 gaps | Not tried, but for the unit tests of merging them |

## An epoch that vanished

In seed 1312 of `66565bc5`, all nodes went back with their memory, and later lost their last 19 ms in a blackout. The next epoch then lacked all 3 s of the one before, and went on from writes that had been shipped before the first fault.
A gap opened, so nothing wrong was served. We suspected `drop_other_logs`, wrongly: the journals had no record of that epoch when they answered the seal.

It was the simulator's fault. A node that has gone back runs on its double's disk, but the blackout saved and put back the node's own, which had lain idle since the first fault. So it gave every node a disk that was 3 s old. It now takes the disk in use.

## A paused old splitter that was gone

`test_old_splitters_that_are_slow...[b]` failed in one run of eight. In the second attempt, the paused splitter of 0.3.0 ended without a word. Its successor logs before it ends one, and had not.
Other labs were running, so one may have killed a process id that had been reused. That is a guess.

## Ideas that are not built

- Let each write say how far its host's intents are synced, and the log's last time that it had heard. The first narrows [a recent clone](which-disk.md#what-is-left) to one batch, and the second closes [a bypass's first seconds](bypass.md#what-is-left). Both change stored layouts.
- Tracing opens a frame again in each round in which another writer's copies lead to it (the second round opened 93 of 308 MiB in one collection).
- The second mark repeats the whole proof that absent bases are not needed (25 s of a simulated collection of 90 s).
- A late listing may show an earlier upload of a pack's last version, and so not prove that the later one is beside the version that is deleted (journal/upkeep.md).
- The splitter reports a disk that was only touched, or replaced by its own copy, as differing. A second `varve recover` then needs a `rollback GROUP@latest`. Comparing first would spare that.
- Block sums for every piece take a database's failback from 89% of a restore to 6.8%, and a standby's pass from 87% to 4.9%, for 4.4% of PostgreSQL's ratio. Copies of images are not measured: [standby.md](standby.md#the-cause-was-the-missing-sums).
- A mirror follows a shortened retention at once, though its objects stay for the delay. Keeping its older catalogues readable would make that delay a defence.
- A running cluster refuses a mirror whose closed spans are behind. Taking etcd back to the mirror's catalogues would spare the new cluster. A move also needs each node restarted.
- A mirror's audit reads every pack's directory, and was run with ten groups and 336 MB at most. It does not scrub, and renews no Object Lock.
- The first second of a load has a p99 of 34 to 89 ms, before writes are saved. Untried: opening the links for large frames beforehand.
- Intents add 19,000 requests a second to a shared disk at 600 MB/s. Untried: one list for all of a host's volumes.
- pgbench on QEMU's splitter fails in mkfs.ext4 with "Invalid argument".
- A rollback of one write takes 3 s (0.3 s in 0.2.0), and `group delete` 2 s (0.07 s in 0.3.0). Neither is traced. `mirror --once` with nothing new takes 15 s for 7 groups.
- At a load of 300 on 32 cores, a clone stored half of its source again, probably since the index waits only 0.5 s for another node. A splitter of 32 stalled volumes peaked at 136 MB there, where its test allows 128.
- On a very busy host, commits fell to a third or a quarter, and the peers' far less. Polling is a suspect: [commit-roofline.md](commit-roofline.md#the-last-set-for-040).
- One burst took 81 s and not 52, with a lag of at most 23 s. `status` may have known no lag for 25 s: [burst-benchmark.md](burst-benchmark.md#the-last-set-for-040).
