# A fill took the old disk for its target after a log replay

Found by a model tester of the clients.

## How it showed

An application replayed its log on a fill, and so wrote a page that the old disk had got too. The fill was killed, and its path came to lead to the old disk. That was served, and five flushed writes read back as older bytes.

## Cause

One matching sample was enough, since any of the others might have been overwritten. The first fix required every sample that was [sure](unfinished-fill-goes-on-over-a-wiped-target.md). But writes were sampled once a second, so the old disk still passed
if the fill died within a second of the first write that it had never got. No sample can show that a disk lacks nothing.

## Options

| Option | |
| --- | --- |
| Require most of the samples | A long replay outvotes what follows it, and a busy application overwrites most |
| Sample every write, and keep the newest 16 | One new write before 16 replayed ones is still missed |
| Stamp a page of the target that has not been copied yet | Exact and free until the copy ends. The application goes on writing after that |
| Refuse any other identity | Every device has another after a reboot, which is when a fill must go on |
| Log each write's checksum | It grows for as long as the fill runs: 17 GB a day at 100 MB/s |
| **Keep a checksum for each page, in a sparse file** | Built, as `PageSums`. At most 0.4% of the volume |

A page has the sum of its last acknowledged change, and of one that is under way. The second is durable before a write over the first begins, so the right target has one of the two after any crash. A disk must have every page,
[also one with the same identity](long-fill-goes-on-over-a-target-that-lost-writes.md). The samples remain for what sums cannot say: that the disk has something which the moment lacks, and so is no stranger's.

## Cost

A write to a new range takes [four syncs](finished-fill-takes-the-damaged-old-disk-after-a-replay.md) for two, and an overwrite three for one. Requests that wait together share them. Overwrites of 4 KiB, with the development build on a busy machine, in two runs of 3 s:

| Requests in flight | Before | After |
| --- | --- | --- |
| 1 | 365 and 309 a second | 198 and 147 |
| 16 | 3,561 and 3,689 | 1,416 and 1,477 |

A fill that goes on first reads all that its clients wrote. The state folder has a new file.

Some changes leave no sum: the earlier of two in different parts of one page, a page with two changes under way at a crash, a zeroing beyond its first 32 MiB, and all before the state folder's disk ran full. Another disk passes only if it lacks nothing but those.
A power cut that tears a page which was being overwritten makes the fill ask at a terminal.

## Tests

`test_a_disk_that_lacks_one_write_amid_a_log_replay_is_refused` fails without the fix. `FillSums.*` cover interrupted writes. We also killed a fill 20 times with overlapping writes and zeroings in flight, and put a copy of its target at the path: each was accepted.
