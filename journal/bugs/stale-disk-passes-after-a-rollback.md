# A stale disk passed if its successor's first writes were rolled back

Found by a model tester of the fixes, in what the fix of [a stale disk after a log's replay](stale-disk-passes-after-a-log-replay.md) left.

## How it showed

A volume went on with a restored disk. 20 pages were written and rolled back, and 200 others were written. The old file was touched, and protected with an empty state directory. It was accepted, and `latest` lacked the 200 pages.

## Cause

An earlier primary is told by the first eight pages that its successors overwrote. All had been changed back, so none told anything, and a full sample never took others.

## Options

| Option | |
| --- | --- |
| Drop each page that has its old content again, and take another | A later page may have been changed before. The old disk does not hold what that write overwrites, so the page would speak for it |
| Begin anew after every rollback | The same, after a rollback that keeps some of the successor's writes |
| If the sample tells nothing, ask for the volume's newest writes | A second rollback or a trim defeats that. It would also refuse a restored disk that has been used |
| **Begin anew when a rollback has undone the whole sample** | Built. The volume is then as the disk was left, or older, and the sample had no evidence to lose |

A rollback's own writes are not sampled unless they are the first changes, since they overwrite what only the successor had. The splitter now follows the samples of all earlier primaries, so a third disk's rollback counts too.

## Cost, and what is left

Up to 32 pages are read after a rollback. A `checked` record may now list an entry without a range, which names the primary whose sample begins anew. No earlier record has one, and the record's layout is the same.

The sample stays void if the application itself changes all eight pages back, as by a trim, or if the splitter is killed within a look of the rollback's end.

## The fix

The samples have given way to [one rule for every disk](../which-disk.md). An old disk passes only if every byte is that of `latest`, and then nothing is lost.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor`.
