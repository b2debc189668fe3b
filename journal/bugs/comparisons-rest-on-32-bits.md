# Comparisons rest on 32 bits

**Found by** a model tester, in [the entry on restores](../restoring-what-differs.md#32-bits), which alone went on to 64 bits. **State:** fixed, but for a lone change in a background comparison.

## How it showed

A splitter compares a disk with history by 32 bits for each block. So of a terabyte that differs, one block passes in about every sixteenth comparison. Here a disk has one such block, and `protect --from` checks it and calls it right. `latest` then differs from the volume, with no gap or warning.

## Cause

A splitter compares by the timeline's checksums. That was excused by the full copy that followed, which `--from` no longer makes.

## The fix

A digest now has all 64 bits wherever its sums come from a pack or from the bytes, so `verify` always has them. For a whole piece they cost a request for its pack's sums.
The check of a `--from`, the comparison of an unknown disk with `latest`, and a second pass over a span in which a background comparison found anything, all pay that.

Those passes now visit whole pieces in the order of their packs, so a database's disk is read less in order. They download what lies in packs from before 0.4.0. Neither was timed.
Where a pack cannot be read, the 32 bits stand in, since the disk may then be the only copy.

## What is left

A background comparison misses a change if it is the only changed piece in 256 GiB, and matches 32 bits: once in four billion such changes.

| Option | Why not |
| --- | --- |
| Long sums in every weekly pass | Each rewritten page becomes a random read of the live primary, 130 million for a terabyte. And all that was stored before 0.4.0 would be downloaded each week, at the 16 MB/s that the pass may use, so it would not end for a volume over 10 TB |
| Read in the volume's order, and compare totals of upper halves later | On a live volume nearly every total covers a write since the pass began |
| 64 bits in the timeline | [Rejected for its size](../restoring-what-differs.md#64-bits-for-every-byte-that-is-kept), and no help for stored history |

## Tests

`Comparison.OfAnotherDiskFindsAChanceMatch`, `Comparison.FindsAChanceMatchAmongOtherDifferences`, `Verify.FindsAChanceMatch` and `tests/known_issues/fixed/comparisons-rest-on-32-bits.py`. `KnownIssue.ComparisonsRestOn32Bits` is expected to fail.
