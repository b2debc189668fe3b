# A primary that a killed fill had put back was rolled forward

Found by a model tester of the hosts, in what the fix of [a restore after a kill](bug-restore-onto-after-a-kill-is-undone.md) had left.

## How it showed

The splitter was killed after bad, unflushed writes. A fill put a good point on the primary, said `filled`, and was killed too. The next start rolled all 1,600 bad pages forward, in 3 of 3 runs.

## Cause

A fill marked its files only when it exited with 0.

## Options

| Option | |
| --- | --- |
| Mark also when the copy ends | A client's next write would end the mark |
| **Mark when the copy ends, after each later write, and at any stop after that** | Built. It adds a `stat` and a `setxattr` to each write after the copy, which is synced anyway. We did not measure that |

## What is left, and the test

A fill that is killed in the middle of a client's write, or whose last change was a zeroing, leaves its file without the mark. The splitter then judges it as it does any file that another program has written.

`test_a_fill_marks_only_what_it_has_written_and_does_so_at_once`. See also [when a fill must not mark](bug-finished-fill-marks-a-stale-disk.md).
