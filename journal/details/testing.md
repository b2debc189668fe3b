# Testing: details

What [the manual's page](../../docs/testing.md) leaves out, as of 0.6.0.

A system test that times out keeps only its logs.

## Known issues

The cases in `tests/known_issues` show the [known issues](../../docs/known-issues.md) on the optimised build, and a few of [the limits](../../docs/limits.md#what-no-design-could-mend). A case's first lines say what
happens, and what would be right. They need root. Those that begin on the last release are skipped until `scripts/upgrade` has built it, or `VARVE_RELEASED_BIN` names its programs.

```sh
scripts/known-issues                     # all of them
scripts/known-issues -k NAME             # one; its log is build/known-issues/NAME.log
CONTROL=1 scripts/known-issues -k NAME   # without its trigger, if its first lines offer that: it should pass
scripts/known-issues --fixed             # the cases of fixed bugs, which must pass
```

| Outcome | Means |
| --- | --- |
| `XFAIL` | The bug shows |
| `XPASS` | It did not show. Some cases are races, so one pass proves little |
| `SKIPPED` | No verdict: the case could not be set up, or ran out of time |

No outcome fails the run. Each case has ten minutes, and mount, network and process namespaces of its own. Afterwards its processes are killed, its file
systems thawed and its loop devices detached. CI gives all of them 200 s together (`--budget`), the worst kinds first, and skips what does not fit.

A bug that the simulated world reaches has a unit test instead, named after it in the suite `KnownIssue`. `scripts/test` runs those, and `--gtest_filter='KnownIssue.*'` picks them from one program.
Each runs its scenario twice, through `expect_known_issue`: it must pass without its trigger, and fail with it in the way that the test names, which prints `XFAIL`. They are deterministic, so any other outcome fails the run.

A fix adds a test that `scripts/test` runs, moves the case to `fixed/`, removes its row, and updates the bug's file in [the journal](../README.md).

## The simulator

It runs 3 to 12 whole nodes, up to 3 splitters and their restores on one thread, in simulated time. Only the clock, the
network, the disks, etcd and the store are fakes, and each is harsher than the real thing. A seed decides everything,
so it replays a failure on the same commit. From seed 1,000,000 on, applications commit as databases do:

```
scripts/simulate --seed 973 -v     # faults, restores and every process's log; -vv adds each write and object
scripts/simulate --count 5000 --only meddling     # only the seeds whose first line under -v has that text
```

A seed draws an estate and a subset of these faults, which overlap and last from a millisecond to 12 s:

| On | Faults |
| --- | --- |
| Processes | Kills, pauses, slow processors, clean stops, power cuts of one machine or all, clock jumps of up to 100 days, and machines whose clocks all stand still. With one wrong clock, or up to five among twelve nodes, times must stay true |
| The network | One-way partitions, isolation, lost packets, reset connections |
| Journal disks | Slow, full, failed syncs, reads that fail for a while (of the index too), flipped bits, an old copy, an empty disk, a blackout in which all forget their last writes |
| Nodes' memory | After the other faults, one node or all go back to a snapshot with their memory, with etcd up or down. The seed is run twice for that: see `snapshot.h` |
| etcd | Outages, commits that fail and land later, watches that lag or break |
| The store | Outages, a thin uplink under a flood of writes, requests that land late or twice, late listings, a damaged object, objects that are away or refused for a while, a bucket that goes back or is empty until its objects return |
| Hosts | Any subset of the primaries and the state directory goes back to a snapshot taken at any step, or to just before the host was cut off and wrote alone; another program writes a primary, with or without a trace; a clone starts; a stale or altered disk is offered; owners and device numbers change; reads of a primary or of the state directory fail for a while |
| New disks | A volume keeps moving to a disk that is filled, checked, wrongly claimed or cloned. Its splitter loses power at any step, or its map, and a clone's source is deleted: see `mover.h` |
| Operators | A second cluster adopts the bucket of a live one, with a crash in the middle. Drains, removals, moves, changes of policy, hosts given up, resizes, rollbacks that any fault may cut short, collections with a retention of seconds, writers retired at random, bypasses on hosts that are cut off, starting or well |

Some seeds write compressed files and edited copies, beside small caches and frequent collections. Applications record when each write was sent and acknowledged. That gives each content of a volume a window of time in
which it was possible, and the run fails unless:

- Every restore, through the cluster or from the store alone, fits the windows of all its volumes at one moment, and
  that moment is the one asked for. With wild clocks a time is only a label, but bookmarks and `latest` must still fit.
- A time that is restored twice gives the same bytes, and a point that once restored still does, until it expires. Only
  harm beyond the copies, or a primary that was changed just then or earlier, may turn one into a gap. A `latest` that is held back is still the newest such point.
- What the status reports as shipped restores from the store alone, and a pinned restore keeps its point.
- No application gets an error, and after any crash the primary has every acknowledged write. A start writes no primary, unless it owes a rollback.
- Each gap has a cause in its own group and at its own time: a stall or a restart in a `gap` group, a host that was
  meddled with, lost its state or could not read its primary, a splitter that was down when one journal had been harmed and two nodes
  had stopped, or harm to two journals. With wild clocks, or one wrong one, the time is not checked.
- History comes to equal a primary that was meddled with. A moment that lacks another program's bytes has every saved write, and ends up refused
  or suspect. A file that was changed after a clean stop is kept as it is, and its gap begins at that change.
- A moment inside a bypass that the log has not heard of is still one moment of all its volumes, no older than the bypass, and ends up inside a gap.
- While objects are away a restore may fail, but is never wrong. Once they are back, nothing is lost.
- A standby that is stopped, killed or loses power at any write holds one whole moment, or gets there with no store. In the end it reaches `latest`.
- Each committed write that a journal's disk still has at the end is in history, or a rescue gives it.
- A clone is refused. An adopted bucket has all that the old cluster ever called shipped.
- Within two minutes of the last fault, writes are saved, every group is protected, fully copied and shipped, and every
  refusal names a real gap or expiry.

It does not run TLS, NBD, the S3 and etcd clients, real threads or real files: the other layers do. A restore may lack
saved writes only if it was [asked for as unproven](../../docs/failures.md#when-every-copy-forgets), and every copy was harmed or a host that may go on alone was given up or went back to before it wrote alone. Even then each volume must be as it once was, with all that the store had for an earlier moment, and the other hosts' volumes must be exact. No moment may show half a rollback.

A seed that meets an [open bug](../../docs/known-issues.md) is listed in `tests/simulator/known_seeds.h`, with its complaint and the bug's name. If it fails with that complaint, it is printed as expected, and
the run passes. Any other failure fails the run, and so does every failure under `-v`. List a seed only once you have [traced it](../failing-seeds.md), and put the trace in the bug's journal file. Most changes to the product
send seeds another way, so drop an entry that is no longer printed.

With 0.3.0, a thousand seeds had about 24,000 faults, 460,000 saved writes and 22,000 exact restores.
[The journal](../simulator.md) has what earlier runs found.

## Models

`models/failover.pml` has one splitter, three nodes and no clocks. Any step may be put off for ever, and any node may
take over at any time. It checks that no acknowledged write is lost while at most one disk was old or wiped, and that
none is lost silently otherwise: a doubt that expires is one of its planted bugs. `models/runs.txt` lists the sizes that are searched exhaustively, and the planted bugs
that must be found. The sizes are small: two epochs with two restarts, or three epochs with none.

`models/collection.pml` runs collectors against shippers, a takeover, readers and retiring writers. It checks that the store always has
every pack, and its bases, that the catalogue in etcd, the newest one in the store or a pin names. `models/ledger.pml`
checks the same of collectors that read a ledger in place of old history, whichever packs its counts choose.

`models/etcd_start.pml` is Raft on three or five members, one of which may start on an old copy of its disk, alone or while any of the others restart too. It checks that no commit is lost, and that no two logs differ in an entry.

| Model | It checks that |
| --- | --- |
| `primary.pml` | After any crash the primary has every acknowledged write, and history equals it when a start ends. An early write is neither answered nor read before it is saved |
| `lineage.pml` | A disk that attaches holds every write of the log, with crashes, clones and a splitter that wakes during a comparison |
| `clone.pml` | A clone that is served can fetch all that it lacks, and the store keeps all that its history names, while its source is thinned, hollowed and deleted |
| `snapshots.pml` | While nodes go back with their memory, a moment that was called exact is in the next epoch, or that opens with a gap. If one goes back, so is every acknowledged write, or later moments are unproven |
| `vouch.pml` | Once etcd has saved a host's vouch, no reader or catalogue calls a moment exact that lacks a write which it made alone |
| `bypass.pml` | No point has a write that was made after one that it lacks, while hosts bypass, join and leave, and records arrive late |
| `store.pml` | A store that loses and regains its disk never passes its empty bucket for ours, and keeps a version of each pack |

No model covers the clocks, thinning or the switch of an upgrade.

## Planted bugs

`scripts/planted` makes each substitution of `tests/planted/bugs.toml` in a copy of the source, and runs seeds, or the unit
tests that it names, until one fails. It then checks that the same one passes without the bug. CI only checks that each can still be planted.
A run in the simulated world also fails if the product has caught a mistake of its own, so what it mends does not hide.

## Fuzzers

There is a libFuzzer target for messages, catalogues, units and points, NBD sessions, journals, pack frames, heads and
directories, timeline segments and leaves, the search for compressed blocks, folds' hints, both codecs for text, invitations, and a standby's redo. Stored formats are fuzzed behind their encryption. The journal's target
spoils a real journal, and requires that what is read back is intact. To replay a finding, run
`build/asan/bin/fuzz --TARGET FILE`.
