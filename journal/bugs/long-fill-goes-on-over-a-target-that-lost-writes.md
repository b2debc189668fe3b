# A fill went on over its own target, which had lost later writes

Found by a model tester of the fixes. It came with [the sums of pages](fill-takes-the-old-disk-after-a-log-replay.md), and was never released.

## How it showed

An application wrote 20 MiB to a fill, and then four pages further on. The fill was killed, and its target went back in place to a snapshot. The next run exited with 0, without those four writes, in 3 of 3 runs.

## Cause

To keep a restart short, a target with the right identity was asked only for its first 4,096 pages. We had thought only of a wipe of the whole disk.

## Options

| Option | |
| --- | --- |
| Spread the 4,096 pages, and add the newest writes | Still a sample, which had been the first bug's cause |
| **Ask for every page** | Built |

An unfinished fill that goes on now first reads all that its clients wrote. `test_its_own_target_must_have_the_last_of_many_writes`.
