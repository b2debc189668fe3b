# Protection from the first write

## The problem

After losing a site, a restored disk was read twice before it had a point again: once to compare it with `--from`, with the application waiting, and once to copy it inside a gap.
Both grow with the data. `serve --fill` started at once, but was a second, weaker splitter. Its clients' writes were in no log, so it had to recognise its target by
samples, sums and stamps. It ran outside the simulator, and 29 bug files are about it.

## The rule

Every acknowledged write is in the group's log, and nothing reads a range that is not filled. One wrapper around the primary has a durable map of *pending* ranges, and serves the
check and the fill alike: [the design](../docs/design/origins.md).

## Options

| Question | Option | |
| --- | --- | --- |
| How does history get back to the point? | A record that says "as at position N" | No gap at all. But a commit would begin to refer to packs that may be condemned, and every reader would need the rule. `BUG_CLONE_IN_METADATA` in `models/clone.pml` shows the loss |
| | **Copy the ranges in which the two extent maps differ** | Built. From `latest` that is nothing, and the gap lasted 40 ms |
| How is a range checked before it is overwritten? | The write waits for that range's check | Simplest, but each first write would wait for the store, and an outage would stall the application |
| | The background recheck, which had sums of overwritten ranges | Our first plan. It skipped writes in a gap, so its moments could never become exact, and it has since been deleted |
| | **The old bytes' checksum goes in the map first** | Built. It costs such a write a read and a sync |
| How are those checksums compared? | With the origin's bytes | Built first. A failover with ten seconds of pgbench downloaded 472 MB from a bucket of 324 MB |
| | **As a total over cells, from the packs' block sums** | Built: 343 MB. Bytes are fetched only where that disagrees, since an extent may end inside a cell |
| | **And the replaced bytes kept in memory, so that a piece keeps its one checksum** | Built: 308 MB. Each figure is of one run |
| What is a disk filled from? | History's present, with no durable map | A lost map would cost only time. But a write that the host made alone, or that the log lost, would be filled over |
| | **A pinned, shipped position** | Built |
| The map | A bit for each region, as dm-clone has | A small write would first have to fetch its region |
| | **Exact ranges, in an appended file** | Built. The file has its size from the start, so that one cut short does not pass for an earlier one |
| What keeps the point? | A pin in the log's state, as for a rollback | It cannot pin another group's point, and races with thinning |
| | **A pinned bookmark** | Built. An abandoned one stays until it is unpinned or replaced |
| A disk that is not empty | `--yes` | It stays in the unit file. With the state directory lost, the next boot would fill over the application's writes |
| | **Refused** | Built |
| A check that fails | Stop serving | The application has already run on that disk, and would now crash too |
| | **A gap from the start, a full copy, and a pin before it** | Built, as for any other difference. The first 64 MiB are still compared first, so most mistakes are refusals |

## What it does

`bench.new_disks`, with the default slow store, two splitters, and a sparse data volume of 40 GB. The machine had 45 to 195 runnable processes on 32 cores, so the times are upper bounds.
The second cluster is running when the first is lost, and `adopt` takes 15 to 17 s of each failover.

| | Target | A database of 86 MB, one run | Of 791 MB, three runs |
| --- | --- | --- | --- |
| From the loss to PostgreSQL's first commit, on restored disks | 60 s | 19.8 s | 19.9, 19.8, 22.3 s |
| The same on empty disks | 60 s | 24.2 s | 33.2, **82.4**, 37.3 s |
| A clone's first saved write | 5 s | 1.6 s | 2.0, 2.0, 2.4 s |
| The bucket grows by | 5% | 2.3% | **35, 23, 25%** |

The run of 82 s met the highest load. Its disks were full 14 s after they were served, as in the others. But a log's replay reads one page at a time, so on empty disks the time does grow with the data.

**The clone misses its size.** Its copy is matched through the index and the caches like any write, and these find three quarters of it. We guessed that the allowance for borrowing was the limit, and let a
clone's batches borrow freely and wait for it. That was the third run, so it was taken out. What would do it is to give the reducer the source's extents for each range, in place of the index's guesses.

**The check of a database is not cheap.** We blamed the overwritten ranges, and the two changes above took a third off. Only then did we run it with no writes at all: 119 MB, from a bucket of 185 MB.
So most of it is the comparison itself, which reads the data of a partly overwritten piece whose pack has no block sums.

## What a model tester found

| It found | Now |
| --- | --- |
| A file with 64 MiB of written zeros before its data passed for empty, and was overwritten | All of a file's data is read |
| A half-filled disk that was emptied in place kept its map, and was served with zeros. So was a filled one, whose `--from` counted as used | Both are refused. We had treated them as any other outside change, with a gap and a pin |
| `wait --checked` passed after a failed check | It exits with 4 |
| A device was only sampled, so data past 64 MiB was overwritten | All of it is read first, so the start on a device grows with its size. Reading each range just before it is filled would keep the quick start. But the application would already have written on the wrong disk, and after a crash an unacknowledged write would look like another's data |
| `status` did not show a failed check, and nothing told of a gap over a fill's point | Work that ends badly keeps its pin, and is the splitter's trouble until that is unpinned. So the warning outlasts restarts and can be dismissed, with nothing new stored |
| A half-filled disk was served from a new state directory once its volume was retired | [Marks in its bytes](bugs/retired-half-clone-is-served.md) refuse it |

## An operator's second acts

[More faults](second-runs.md) followed, some from the mends above. Each mend had guessed what the operator had done.

| The guess | How it failed | The rule now |
| --- | --- | --- |
| A half-filled disk is known by its identity in the log, by the note of another disk, or by a pin | Each can be retired, emptied or unpinned, and none follows a copy | [The disk says so itself](bugs/retired-half-clone-is-served.md) |
| With `--fill` given, a changed disk whose sampled pages are zeros has been emptied | A sparse file that was touched was refused. Without the option, an emptied one was served | Once `--from` has spoken of a disk, it is another disk if it has changed and has no data at all, whatever the options. It must then hold `latest`. Applied to every primary, that broke a step of 0.3.0: start on a wiped one, and roll back |
| A volume was added later if another's note has the same `--from` | A clone's claim names its volume, so no two are the same | The state directory records which volumes the act named |
| A protected volume's history has every write | The log knows nothing of an unreported bypass | The refusal always says to keep the disk |
| A point that is in no gap when its fill ends never will be | A stopped source reports an outside write at its next start | The pin lasts as long as a lapse can reach back, by the bounds that `lapse()` uses |
| `latest` or a bookmark cannot be judged against a standby without the store | A leftover service released the standby | A claim that has been used is in the past |

We considered serving a touched, half-filled disk whose marks still stand. But an earlier copy of it that is written back in place has them too, and lacks ranges that the map calls filled.

Keeping the `fill-` pin itself was tried earlier. A clone of a stopped source would then have kept that source from being deleted for good, so the pin changes its name.
Treating the gap as a failed check would have put the verdict in the log, but it copies the volume again for nothing, and a clone in its first copy can hold no verdict.

Writing down what an act had meant showed a wrong answer that no tester had met. **Each volume resolved `latest` or `-1h` for itself**, so a clone of a running group could be of no one moment.
With a counter written in turn to three volumes, and one of them started a second late, the clone held 1290, 1291 and 1904. The first volume's position now holds for the others.
Splitters share no such record, so one that takes only part of a group refuses these points. That also refuses a harmless clone of one volume, which then needs the position that the refusal names.
A volume's own `latest` is exempt: one that moves to this host next year must not go back to today.

We then tried eight more acts once on the real programs, and all went right. During a fill: a start with the disk's mount missing, another point and then no options, zeroing the whole disk, a rollback, growth, and a restore over it.
For a clone: a misspelt volume through a restart, and deleting the source under a `filled-` pin.

## A page of the last disk

In seed 2332 of `3c9451b1`, a fill was killed 0.2 s after it began, and its next start refused the disk as changed. The leader had died before the new session's first check,
so the log still had the checksum of the old disk's last written page. The start compared that with the new disk, where the range was pending.
`OriginDisk::checksums` was the one read that passed the map by, since we had thought that every page it is asked for is filled first. It now gives no verdict on a pending range.

## What is left

- A map whose last entry has rotted looks like one that a power cut tore. If the note is older than that entry too, the fill overwrites one acknowledged write. History has it, and the comparison after the crash opens a gap and pins the moment before.
- A `filled-` pin stays until it is unpinned, if its splitter never runs again.
- After a site's power cut, a recheck reads what each write replaces. During a fill such a write then waits for the store.
- A clone has no point until its first copy ends.
- A fill needs a cluster. After losing a site, `adopt` comes first.

## Size

Lines of `.h` and `.cc` files.

| | Before | After |
| --- | --- | --- |
| `serve`, its overlay and its fill | 1,409 | 168 |
| Reading an earlier release's fill | 0 | 147 |
| The fill, the check, the clone, and a node's part in them | 0 | 1,656 |
| In all | 1,409 | 1,971 |

So the family has grown, by the check and the clone that it did not have.
