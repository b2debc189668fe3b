# A standby sticks at a moment that has become unproven

**Found by** the simulator, with seed 4571. **State:** fixed.

## How it showed

The moment that a standby held was later found unproven, and was thinned away. Every step then failed with that moment's refusal, though later points were exact.

## Cause

A step opens the held moment to list the changes since. It fell back on a comparison if that moment had expired or was damaged, but not if it was refused.

## Fix

A refused moment counts as gone too. What is overwritten is saved, as for a moment in a gap.

## Test

`StandbySafety.GoesOnFromAnUnprovenMomentThatHasExpired`.
