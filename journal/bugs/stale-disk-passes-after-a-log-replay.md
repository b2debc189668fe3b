# A stale disk becomes `latest` if its successor began with a log replay

Found by a model tester of the hosts, in what the fix of [a touched stale disk](touched-stale-disk-becomes-latest.md) leaves.

## How it shows

A host crashes, and `latest` is restored and protected elsewhere. The application's replay rewrites five pages with the bytes that they have, and it then flushes 200 new pages. The old file is touched, and protected with an empty state directory.
It is taken, and `latest` lacks all 200 pages, in 2 of 2 runs. Without the replay it is refused. By reading, an old device needs no touch.

## Cause

`Succession::see` samples the first eight writes after a change of disks, and keeps them until they are overwritten. An earlier primary is refused only if it lacks most of them. So four cold writes that changed nothing turn the check off.

## Options

| Option | |
| --- | --- |
| Refuse an earlier primary that lacks any sampled write | It would refuse a filled device whose clients have rewritten one. Eight replayed writes would still pass |
| Leave out samples that changed nothing, by asking history what the old disk had | That moment is thinned away within days, and an old disk may return much later. A long replay would leave no sample |
| Spread the sample over all later writes | It had seemed the likeliest. But a replay that is longer than what follows still wins, and early points of the successor would be refused |
| **Have the successor's splitter note what its first real changes overwrote** | Built |

Only the new disk's splitter knows the bytes before a write. After a change of disks it reads the first page of each write before it makes it, until eight different pages have really changed. It reports their old checksums with its next `checked` record, and the log keeps them
with the earlier primary for good. That primary is refused if it still holds most of them. The older sample stays, since a successor that was filled may have been used before its handover.

A page may have been changed back, as by a trim. So the splitter reads each page that the disk holds from the newest point, and leaves it out if that is the same. If the store does not answer, the page counts.

## Cost, and what is left

One more read for the first writes on a new disk, about 160 bytes of state for each earlier primary, and a field in the `checked` record.

A successor that is killed within a look of its first changes has not reported them, and its next start samples later ones.
An old disk on which the same replay has run, with real changes, holds an early point of its successor. It cannot be told from one that was given that point with `dd`.

## The fix

The samples have given way to [one rule for every disk](../which-disk.md). An old disk passes only if every byte is that of `latest`, and then nothing is lost.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor`.
