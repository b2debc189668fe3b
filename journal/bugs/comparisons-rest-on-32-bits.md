# Comparisons rest on 32 bits

**Found by** a model tester, in [the entry on restores](../restoring-what-differs.md#32-bits), which alone went on to 64 bits. **State:** fixed.

## How it showed

A splitter compares a disk with history by 32 bits for each block. So of a terabyte that differs, one block passes in about every sixteenth comparison. Here a disk has one such block, and `protect --from` checks it and calls it right. `latest` then differs from the volume, with no gap or warning.

## Cause

A splitter compares by the timeline's checksums. That was excused by the full copy that followed, which `--from` no longer makes.

## The first fix

A digest now has all 64 bits wherever its sums come from a pack or from the bytes, so `verify` always has them. For a whole piece they cost a request for its pack's sums.
The check of a `--from`, the comparison of an unknown disk with `latest`, and a second pass over a span in which a background comparison found anything, all pay that.

Those passes now visit whole pieces in the order of their packs, so a database's disk is read less in order. They download what lies in packs from before 0.4.0. Neither was timed.
Where a pack cannot be read, the 32 bits stand in, since the disk may then be the only copy.

## What that left

A background comparison missed a change if it was the only changed piece in 256 GiB, and matched 32 bits: once in four billion such changes.

| Option | Why not |
| --- | --- |
| Long sums in every weekly pass | Each rewritten page becomes a random read of the live primary, 130 million for a terabyte. And all that was stored before 0.4.0 would be downloaded each week, at the 16 MB/s that the pass may use, so it would not end for a volume over 10 TB |
| Read in the volume's order, and compare totals of upper halves later | On a live volume nearly every total covers a write since the pass began |
| 64 bits in the timeline | [Rejected for its size](../restoring-what-differs.md#64-bits-for-every-byte-that-is-kept), and no help for stored history |

A resumed `restore --to` kept a piece by 32 bits too, which no row said.

## One rule

Every digest has 64 bits. The flag that asked for them, the flag that said so, and the second pass are gone.

| What stood against it | Now |
| --- | --- |
| The primary would be read in the order of the packs | The node sorts twice: by pack to fetch the sums, and then by address. It costs a second scratch file, so a pass ends at 32 million extents and not 64. Nobody had thought of sorting back |
| Packs from before 0.4.0 are downloaded each week | They are. A pass over more than about 10 TB of such data takes longer than a week, and goes on where it was. That ends as the data is overwritten. We took a slow right answer over a quick doubtful one |
| A disk may be the only copy of what a lost pack held | It is still never overwritten. It is only not called equal: a background comparison sends those ranges again, and a start needs `--supersede` |

A pack that is merely away used to pass by 32 bits. Now it is damage, which a comparison after a crash outwaits for two minutes, as it did for overwritten bytes. If it gives up, its moments stay unproven. Before, it took a damaged part of a piece for compared.

A resumed restore reads its images in order as before, and each piece that matches carries the upper half of its sum through the sorter. So each pack's sums are fetched once. Asking for them scan by scan was simpler, but on an aged database each scan touches nearly every pack.

The extra download of a weekly pass was not measured. `Comparison.OfAnAgedVolumeDownloadsLittleAndFindsNothing` still bounds it.

## Tests

`Comparison.FindsAChanceMatchAloneOrAmongOtherDifferences`, `Comparison.TakesNoChanceMatchForEqualWhereThePackIsAway`, `Comparison.OfAnotherDiskFindsAChanceMatch`, `Verify.FindsAChanceMatch`, `Restore.ThatGoesOnKeepsNoChanceMatch` and `tests/known_issues/fixed/comparisons-rest-on-32-bits.py`.
