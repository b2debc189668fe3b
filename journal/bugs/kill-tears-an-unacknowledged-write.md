# A kill tears an unacknowledged write

**Found by** `test_kills_and_stops_under_load_lose_nothing_and_open_no_gap`, once, under AddressSanitizer at a load of about 200. **State:** fixed in part.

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

## What is left

| Still in part | Why |
| --- | --- |
| A write whose blocks take over 2 MiB | An aligned copy of 32 MiB for each batch [took too much memory](../never-roll-forward.md#wrong-guesses) |
| A write in a file's last block, if that is not whole, or on a file system other than ext4, XFS and btrfs | It goes through the cache |
| A zeroing on a device, or where the file system cannot punch holes | It takes several calls |
| Any write at a power cut | As on any disk |

Only a start that finishes the write would close these. It would have to tell that from a disk that has gone back, which is why rolling forward was given up.

## Test

`DurableEditor.AKillLeavesNoWriteInPart`. The system test no longer excuses a tear. `tests/known_issues/wrong/kill-tears-an-unacknowledged-write.py` has a write of 32 MiB, and is expected to fail.
