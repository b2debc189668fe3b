# Collection took a pinned bookmark behind an absent segment

Found by a model tester of the core.

## How it showed

One segment of the open span was away, and its volume's host was off. Another volume was written, a bookmark was pinned, and those blocks were written again. `gc` then deleted the bookmark's packs, and exited with 0.
When the segment returned, the bookmark exited with 6 for good. [A mended checkpoint's fallback](mend-spoils-points-though-the-object-returns.md) lost packs in the same way.

## Cause

The walk marked nothing for a retained moment after a lost segment, since it cannot be opened. The hold was meant to cover those, but has only what is older than the loss.

## Options

| Option | |
| --- | --- |
| Let the hold grow while the object is away | Nothing would be collected, in any group |
| Mark every piece of the sound segments | Some were rightly collected before the loss, and a check would call them damage |
| **Mark what such a moment shows of the writes after the last lost segment that it reads** | Exact, since nothing unknown can hide those. All that is earlier is older than that loss, and so is held |

A lost block of a layer, or a lost page, hides only writes that are older than its loss.

## Test and cost

`LostSegment.APointThatIsPinnedWhileItIsAwayKeepsWhatWasWrittenSince`, with and without a checkpoint meanwhile. The walk replays segments that it had read already.
