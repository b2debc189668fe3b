# The targets

Each row has the latest figure that the manual or this journal records. *Met* means in every run. *Not run* includes what has no recorded run. The links give the method and its cautions.

## Of 0.6.0

| Target | Latest | |
| --- | --- | --- |
| No known issue loses data or answers wrongly | [5 and 6](../docs/known-issues.md) | **Missed** |
| 50 kills and 50 moves of a leader leave no refused time | None, on 3 and on 5 nodes, with [the new rule](evidence-against-labels.md) | Met, on one machine |
| 10,000 new seeds pass | [Two failed in an unfinished sweep](ci.md), and one of them is mended | **Missed** |
| From losing the site until PostgreSQL commits, 30 s | [33 s](checked-reads.md) | **Missed** |
| A cold release build, 30 CPU minutes | [37](cost-of-correctness.md#the-fixes-of-060) | **Missed** |
| A whole `.ci/run`, 22 minutes warm and 35 cold | [68 minutes, mostly cold](ci.md#the-third-whole-run-of-060) | **Missed** |
| Three runs in a row of the system tests | One | Not run |
| Adding a volume beside 60 busy ones delays no write by over 50 ms | [Up to 32 ms in one run; 74 and 62 in two more](adding-volumes.md), on a loaded machine | **Missed** |
| A guest that is protected and released waits at most 1 s, also through a kill of its splitter | [117 ms; 1.03 s with the kill](running-guests.md) | **Missed** |
| Live migration; iSCSI | Not built | **Missed** |
| The package installs on Debian 13 | [It does, and the demo restores there](one-package.md), from a `dev` build | Met |
| 400 hosts are invited and joined in a minute | [25 s, eight at a time; 100 s one by one](invitations.md) | Met, side by side |
| A job survives its caller and its node, and a repeat acts once | [It does](control-plane.md) | Met |
| Every command and route is tried with every role | [All but `mount`, `recover`, `vm`, `upgrade` and some others](rights-by-group.md) | Met in part |
| A console that acts, with single files; a change of the authority and the key | Not built | **Missed** |
| The customer on separate machines: p99 within 2 ms of the network's; 3 GB/s | [76 ms beside 24; 2.66 GB/s](where-the-time-goes.md) | **Missed** |
| pgbench, sequential and scattered commits: 0.9, 0.9 and 0.7 of qemu-nbd's | [0.72, 0.60 and 0.54](primary-beside-the-journals.md#what-it-gains), on one real disk | **Missed** |
| Eight writers' commits: 0.85 | [0.69](primary-beside-the-journals.md#what-it-gains) | **Missed** |
| `zipf8k` and `seq256k`: 0.8 and 0.85 of the floor; a splitter's CPU: 1.4 times | [0.69 to 0.70, 0.72 to 0.92; 2.2](nothing-in-the-loops-way.md#the-merged-code-beside-050) | **Missed** |
| A p99 of 5 ms at 600 MB/s, and for a quiet group in a burst | [5.5, 661 and 1,200 ms; 7.7 to 10.4](nothing-in-the-loops-way.md#the-merged-code-beside-050) | **Missed** |
| The burst: 273 MB/s at 7.5 on 12 cores, and 245 at 6.9 on 8 | [234 to 247 at 6.8 to 7.2; 201 at 7.6, once](burst-benchmark.md#the-set-for-060), on a calm host | **Missed** |
| Warm, 320 at 9; 9 to 1 at 50 MB/s; a first copy at 175 | [248 at 9.5; 7.6; 131](burst-benchmark.md#the-set-for-060), once each | **Missed** |
| Restores within 1.25 of the old time; 12 GB for a node | [1.20; 8.1 GB](burst-benchmark.md#the-set-for-060) | Met, the first by the medians |
| A mirror moves 3 times its bucket | [3.06 and 3.04](mirror-proof.md), at 0.2 GB | **Missed**, narrowly |
| A collection of 200 tiered groups takes under 60 s | [65 s for 48 groups, simulated](upkeep-on-every-node.md) | Not run |
| `plan`: requests and downloads at half of storage | [2.9 times, or 0.49 with an upkeep node](thinning-once-a-day.md) | **Missed** |
| Calendar retention | [Built](calendar-retention.md) | Met |
| An idle node takes 5% of a core | [10 to 12%, with 250 groups on three nodes](idle-logs.md) | **Missed** |
| A manual of 60,000 words | 64,000 | **Missed** |

The rest of this page has the targets of 0.4.0.

## Known losses and wrong answers

| Target | Latest | |
| --- | --- | --- |
| The demo protects and restores, and the page on failures opens with the fault model | `scripts/demo`, and [the model](../docs/failures.md#the-fault-model) | Met |
| Each of 0.3.0's 42 known issues is closed, or argued to be a limit | [Some are open, or only narrowed](../docs/known-issues.md) | **Missed** |
| The testers' cases and their checker pass | [202 of 203 cases pass](simulator.md#the-testers-cases), 11 as mended copies. [Three of a checker's five runs failed](figures/failures.md), with no write lost | **Missed** |
| The simulator draws memory snapshots and pauses, its judges lose their excuses, and the models cover the new rules | It [draws both](../docs/testing.md#the-simulator), with [narrower excuses](judges.md). No model has the clocks or thinning | Met in part |
| 100,000 seeds pass | [Three of the first 10,000 fail](simulator.md#the-last-sweep-for-040) | **Missed** |
| These families' code shrinks | Lines for [a start](never-roll-forward.md): 1,828 to 1,011. [Which disk](which-disk.md): 1,199 to 977. [Whose bucket](whose-bucket.md): 1,888 to 1,923. [Clocks](clock-readings.md): 695 to 796, and [more since](confirmed-labels.md). [etcd](etcd-barrier.md): 673 to 1,203 | **Missed** in three of five |

## The nightly burst

Figures without a link are of [the last set](burst-benchmark.md#the-last-set-for-040).

| Target | Latest | |
| --- | --- | --- |
| 275 MB/s on 8 cores, warm, for minutes | 253, 285, 276, with 36 s of writes | **Missed** |
| 450 MB/s on 16 cores | [383, once](figures/reduction.md#the-burst) | **Missed** |
| 200 MB/s for one LevelDB volume | [175 from first to last, once](figures/reduction.md#the-burst) | **Missed** |
| 24 CPU s/GB | 27 to 39 | **Missed** |
| 8 GB for a node | 7.1 | Met |
| 8.3 to 1, warm, at 50 MB/s | | Not run |
| 7.6 to 1, warm, in the burst | 8.0 to 8.2 | Met |
| 6.5 to 1 with flash of a fifteenth | 6.13, 6.12, 6.95 | **Missed** |
| Downloading at most 5% then | Under 2% | Met |
| 4.5 to 1 for logs inside a VM image | [5.68](unfolding-speed.md) | Met by the reducer alone |
| A first copy at 250 MB/s, or a full uplink | 127 to 133, and 82 to 83% | **Missed** |
| A quiet group's p99 within 2 ms of its usual | 9 to 24 ms, from about 2 | **Missed** |
| Three nodes ride out that burst with one killed, within 15% of the planned lag | | Not run |
| `plan` gives under 5 minutes of lag | [5m51s](../docs/sizing.md), by an earlier set | **Missed** |
| And a first copy of under 5 days | [4d13h](../docs/sizing.md), likewise | Met |

## What protection costs a database

Figures without a link are of [the last set](commit-roofline.md#the-last-set-for-040), whose first turn had a very busy host.

| Target | Latest | |
| --- | --- | --- |
| One writer's commits: 0.6 of qemu-nbd's | 0.31, 0.65, 0.47 | **Missed** |
| Eight writers': 0.8 | 0.25, 0.76, 0.74 | **Missed** |
| Commits: 1.5 times QEMU's splitter | 1.6 to 2.7, and 3.6 to 9.3 | Met |
| pgbench: 0.85 of qemu-nbd's | 0.40, 0.64 | **Missed** |
| Skewed 8 KiB: 4 times QEMU's splitter, and never under 0.3.0 | 2.3, 1.5, and under it | **Missed** |
| 256 KiB: 2 times, likewise | 1.0, 1.0, and under it in the calmer turn | **Missed** |
| At 600 MB/s, a p99 within 2 ms of the bare disk's 5 | 1,878 and 30 ms | **Missed** |
| A splitter takes 4 CPU s/GB there | 7.1, 9.3 | **Missed** |
| A p99 of 5 ms on three nodes, lumpy | [6.7 and 7.1](commit-roofline.md#what-the-slowest-1-wait-for), with a trial change | **Missed** |
| The simulator and the model cover the order, with planted bugs | [`primary.pml`](../docs/testing.md#models); an early answer and a missing intent are planted | Met |
| Real power cuts lose nothing | [None lost](figures/failures.md). Those of separate machines are of an earlier release | Met on one machine |
| The README says what protection costs | [It does](../README.md#figures) | Met |

## Ten times the estate

| Target | Latest | |
| --- | --- | --- |
| All protected within 60 s of a storm, also with a rack lost | [0.9 to 4.2 s, and 8 to 17](figures/failover.md#overload) | Met |
| 2,000 groups and 24,000 volumes, with lag under 30 s | [23 s, at 3 MB/s, once](work-for-each-node.md), as are the next three rows | Met |
| There: `status`, a scrape and `report` in 1 s | 0.6, 0.5 and 0.8 s. `status --json` takes 1.4 | Met, but for JSON |
| There: at most twice the requests of 200 groups | etcd 1.7 times, and the store 10 | **Missed** for the store |
| An idle node takes 5% of a core, and a host 1% | 21%, and 1.6 to 2.0% | **Missed** |
| A killed node costs a write 0.5 s, and a rack 1 s | [0.19 and 0.73 s](many-failovers-at-once.md), once, with no restore judged | Met with 200 groups |
| All nodes restart in 5 s, with 1,000 groups | [About 9 s](many-failovers-at-once.md) | **Missed** |
| The usual p99 within 5 s of a stalling disk, or a thin link | [Within 5 s, and 6](grey-failures.md), once | **Missed** for the link |
| 18 pairs of 12 nodes, with load within 1.25 of the mean | [18, and 1.19](copysets.md#figures) | Met in the simulated world |
| 120 separate nodes carry that estate at 85%, and lose a rack | [92% on 86 nodes](figures/estate.md#at-86-nodes), with two groups each and an earlier release | Not run |
| The simulator has overload and grey failures | [Slow processors and disks, and lost packets](../docs/testing.md#the-simulator) | Met |

## Upkeep

The first three rows are of [single runs of 15 minutes](figures/collection.md#space-against-traffic), where an hour was asked for.

| Target | Latest | |
| --- | --- | --- |
| Stored over needed: 1.5 alone, and 1.3 with an upkeep node | 1.76 if even and 2.34 if skewed; 1.32 | **Missed** |
| Uploads: 1.7, and 1.1 | 1.07 and 1.19; 1.00 | Met |
| Downloads: 0.8, and 0.1 | 0.50 and 0.62; 0.21 | **Missed** with the node |
| A database stores 1.5 times its need | [About 2.4](figures/collection.md), before prices | Not run |
| The number of objects levels off | Still rising after 15 minutes | **Missed** |
| A database's cold page fetches 0.5 MB | [0.6 to 9.1 MB](figures/recovery.md#cold-reads) | **Missed** |
| PostgreSQL reaches 100 transactions a second within 10 s | [After 20 to 30 s](figures/recovery.md#cold-reads) | **Missed** |
| `plan` leaves a third of the link each way | [316 and 312 TB a month](../docs/sizing.md), where 400 MB/s carry about 1,040 | Met |
| `plan` is within 25% of these runs | [Compared only before prices](figures/bill.md) | Not run |
| Models, the simulator and planted bugs cover the collector | [They do](../docs/testing.md#models) | Met |
| An hour's soak restores 500 points | [1,098](figures/collection.md#under-faults), with the earlier collector | Not run |
| Every earlier format opens, and is collected | [A test](../tests/system/test_stored_formats.py) | Met |

## A second site

| Target | Latest | |
| --- | --- | --- |
| A standby of 200 groups, under 50 MB/s of real data, is 30 s behind and downloads 1.3 times | [6 s and 1.02 times](figures/second-site.md), at 15 MB/s of generated rows | Not run at that load |
| PostgreSQL serves within 60 s of losing the site, also with ten times the data | [20 s from a standby](figures/second-site.md). [20 to 22 s](first-write.md) on restored disks of 86 and 791 MB, and 24 to 82 on empty ones | Met, but for empty disks |
| Failing back after 1% has changed downloads 3% | [81%](figures/second-site.md) | **Missed** |
| And stops applications for 30 s | [19 s, once](figures/second-site.md) | Met |
| A clone of 40 GB takes a write in 5 s | [2.0 to 2.4 s](first-write.md), with 791 MB of data in it | Met |
| And grows the bucket by under 5% | [23 to 35%](first-write.md) | **Missed** |
| The simulator and real kills leave no standby, fill or mirror torn | [None was, in 575 real faults](figures/failures.md). [The simulator](../docs/testing.md#the-simulator) draws no mirror, which has unit tests | Met in part |
| A whole history comes back from a mirror, on MinIO too, and losses are healed | [Tests](../tests/system/test_mirror.py) | Met |
| A runbook that someone else has followed | Model testers [rehearsed](roll-call.md) and [failed back](restoring-what-differs.md) by earlier forms of [it](../docs/disaster.md) | Met in part |

## Hosts

| Target | Latest | |
| --- | --- | --- |
| 12 nodes and 100 hosts are upgraded with no failed request and no wait over 10 s, and a kill at each step is survived | [6.6 s, once](upgrade-without-a-stop.md#what-it-costs). The kills were on three nodes | Met |
| A bypass frees writes in a stated time, and the simulator sees no torn group | [3 s](../docs/overload.md#bypass). [Some cases are left](bypass.md#what-is-left) | Met |
| iSCSI passes libiscsi's tests, and carries a database through faults | Not built | **Missed** |
| One command protects a fresh host | Not built | **Missed** |
| IPv6, proxies and expiring keys work, and the README lists the platforms | [They do](real-networks.md), and [the limits do](../docs/limits.md#platforms). etcd 3.7 was not run | Met, but for that |

## Running the estate

| Target | Latest | |
| --- | --- | --- |
| Every command and route is tried with every role, inside and outside its groups | [Roles](../docs/security.md#roles) cannot be limited to groups | **Missed** |
| Old credentials and keys are useless after a rotation under load | Not built | **Missed** |
| A file of 2,000 groups is applied in 10 s, and again in 2 | [7.1 to 9.1 s, and 0.1](groups-file.md#time) | Met |
| The console's jobs are tested in a browser | Not built: it changes nothing | **Missed** |

## The last check

| Target | Latest | |
| --- | --- | --- |
| Every promise holds through 500 faults, on the last commit | [Two runs failed, and two had no verdict](second-checker.md#on-the-last-commit) | **Missed** |
| CI takes under 30 minutes | 33, on 32 cores | **Missed** |
| Every planted bug is caught | [147 of 148](simulator.md#the-planted-bugs-all-at-once) | **Missed** |
| The guest tests pass | Five of seven at `68ce619b`, on an overloaded machine. One timed out, and one was stopped | **Missed** |
| Every command is timed on a small and a large estate | [The large run was not finished](every-feature.md) | Met in part |
| In a fresh clone the demo and the tests pass, and the package protects and restores | The tests at `c881bbd3`, and the rest at `68ce619b` | Met |
