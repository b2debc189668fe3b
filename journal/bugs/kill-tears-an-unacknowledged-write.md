# A kill tears an unacknowledged write

**Found by** `test_kills_and_stops_under_load_lose_nothing_and_open_no_gap`, once, under AddressSanitizer at a load of about 200. **State:** fixed but for a limit.

## How it showed

The judge said that a write of 50,302 bytes showed in a bookmark only from a page's edge on, 2,189 bytes in. The splitter had been killed while that write was under way, and its client had given it up. The primary had the same bytes, so the bookmark was a true moment of the disk.

The manual allows this ([stops](../../docs/hosts.md)), and so does the simulator's judge. But the glossary says that no write is half in a point.

## Cause

A write that was not whole blocks went through the page cache, and the kernel ends a killed process's write between two pages. The next start makes history follow the primary, since [it never rolls forward](../never-roll-forward.md).

That keeps a write's head, so the report puzzled us. By reading, the judge names the write whose bytes it finds *after* the cut (`diagnose()` in `lab/check/judge.cc`), which is the one beneath the torn one.
That load makes a fifth of its writes overlap another. The failed run's record is gone, so this is not confirmed for it.

A direct write could be cut too, where it straddled the end of the 2 MiB that are handed to the kernel at once.

## Fix

Every write now goes around the cache, where the file system allows that. One that is not whole blocks has the rest of its first and last block read, and is written with them in one call, which a kill does not interrupt. Neighbours in a batch share that call.
A write that fits in 2 MiB is no longer divided.

It costs such a write up to two reads of the disk, which a batch makes all at once in a file. That was not timed.

## Writes of any size

A write of over 2 MiB was still divided, since an aligned copy of 32 MiB for each batch took too much memory. But no copy is needed: the NBD server maps the memory of such a request, so it is aligned already, and now goes to the kernel in one call.
One that is not whole blocks was copied anyway, and that copy is now aligned. `test_memory_stays_bounded_under_the_largest_requests` keeps its bound.

## One call can be cut too

A model tester showed that the kernel does interrupt one direct write. It looks for a fatal signal, by our reading, each time that it maps another extent. On ext4, a plain `pwrite` of 32 MiB with `O_DIRECT` was torn by 2 of 30 kills.
Through a splitter, 1 of 37 kills tore a write to a dense file. In a file with a hole in every other block, a write of 8 MiB was torn in both runs, and one of 1 MiB by none of ten kills.
The tests below kill only once the first byte can be read, which is too late. `fixed/kill-tears-a-write-across-extents.py` kills when the file's time changes.

## What that left

| Still in part | Why |
| --- | --- |
| Any write at a power cut | A disk writes only a sector whole |
| A write that reaches a file's last block, if that is not whole, or on a file system other than ext4, XFS and btrfs | It goes through the cache, and the kernel ends a killed process's write between two pages |
| A write across a file's extents | The kernel ends a killed process's direct write between two of them |
| A zeroing that a device or a file system cannot make in one call | Writing its zeros in one call would fill a thin disk, and no call writes the 4 GiB that it may cover |

## Why no design could mend the rest

In these cases nothing keeps the primary from holding a part of the write. A helper process would outlive the splitter, but not a kill of its whole service, nor the power. The application then reads that part, and builds on it. So a later point that had all or none of the write would be a disk that the application never had. That leaves one way: a start that finishes the write, or undoes it, on the primary.

| | One history | The other |
| --- | --- | --- |
| 1 | A write of two sectors is in the log, and not acknowledged | The same |
| 2 | The power fails when the device has the first sector | It fails when the device has both |
| 3 | Nobody touches the device | A repair, run on it from another boot, puts the second sector's old bytes back |
| 4 | The splitter starts | The same |

The log, the state directory and the device are the same in both, and no count of writes outlasts a boot. Finishing the write destroys the second history's repair. Undoing it destroys the repair of a third, in which the write never began and the repair made the first sector what it is.
The manual promises that [a start keeps what another program wrote](../../docs/primaries.md), and [rolling forward](../never-roll-forward.md) was given up for the losses that came of breaking that. After a kill the same holds on a file, whose time within 3 s of the crash may be the splitter's own work.

| What would narrow it | Why it is not built |
| --- | --- |
| Finish a write if each of its sectors holds the old bytes or the new | That is the overwrite above, only rarer. The old bytes are in the store, so each start after a crash would wait for that, and for ever once they are thinned away |
| A second copy of each write in the state directory | It spares the store, doubles the host's writes, and overwrites the same repair |

The checker should weigh that this rests on the manual's promise about other programs' bytes, and that the last row of what is left could be narrowed at a thin disk's expense.

## Tests

`DurableEditor.AKillLeavesNoWriteInPart`, with writes of 1 and 9 MiB, and `tests/known_issues/fixed/kill-tears-an-unacknowledged-write.py`, with 32 MiB. `kill-tears-a-write-on-tmpfs.py` has its primary there.

## Checked by a model reader

**It holds for a power cut, and for a kill of every process of the service.** The primary then has a part of the write, and the three histories of the table are equal. A start that finishes or undoes the write breaks the manual's promise in one of them,
and a point that differs from the disk is no moment of it. No saved write is touched, and a disk without Varve does the same. That is now a limit.

**It does not hold when only the splitter dies,** by a crash, a signal or the kernel's lack of memory, which is the case that is shown. The proof grants that a helper process would outlive it.
A helper that is handed each such write or zeroing whole, and holds the primary's lock until it has made it, leaves nothing torn and overwrites nobody. That is built below.

## The finisher

**An edit that the splitter's death could end midway is known to a second process before it begins.** That is the same program, with about 2 MB of its own.

| Option | Why not |
| --- | --- |
| The second process makes every write | Each would wait for two more wake-ups. And a splitter without root cannot tell that process's writes from a stranger's, since fanotify then names no process |
| It shares the splitter's memory, and so needs no copy | The kernel kills every sharer when memory runs out |
| It only finishes, after the splitter's death | A splitter may be stopped in a write for an hour, replaced by another host on the same device, and then killed. Its finisher would overwrite acknowledged writes |
| The same, but not after a silence | A stop in the midst of a zeroing would still tear it |
| It keeps each primary open | Every search for other users would find it, and each close would have to wait for it |
| **It finishes edits of a local file after the death, and makes those of any other primary at once** | Built. A local file's lock keeps every other splitter out. On a device that means only zeroings, and on a network's file system the wake-ups are small beside a round trip |

For a local file the splitter copies the batch into memory that both have, and sends the file's descriptor into a socket. It takes that out again when the write has returned, so the finisher never wakes. Meanwhile the descriptor keeps the lock, whichever process dies.

| One write | The deposit takes, in the median | A whole write, without and with it |
| --- | --- | --- |
| 4 KiB | None is made | 1.62 and 1.69 ms |
| 8 KiB | 16 µs | 1.82 and 1.94 ms |
| 128 KiB | 26 µs | 3.16 and 3.54 ms |
| 1 MiB | 152 µs | 4.36 and 4.83 ms |
| 16 MiB | 10 ms | 144 and 149 ms |

Both are from a build with `-O1`, at a load of 60 on 32 cores. The last column has the tenth percentile of two splitters that were written in turn, and its first row shows how rough that is. Direct writes to a device are as they were.

A start waits for a finisher that has its primary open. If the finisher itself is killed, writes go on, and another is started within a second.

`tests/system/test_finisher.py` kills a splitter in a write of 16 MiB on ext4, tmpfs and ramfs, and in a zeroing on ramfs. Without the finisher, `latest` had 14 to 34% of each.

## Checked by a model reader: the added words

**They hold.** A splitter and its finisher are every process of the service, which the first reader granted. "Together" includes the second in which a killed finisher has no successor yet.
