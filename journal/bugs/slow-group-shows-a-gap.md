# A `slow` group showed a gap

**Found by** [a model's checker](../second-checker.md#the-causes). **State:** open.

## How it showed

If a host is cut off a second after it starts from a power cut, its group's later moments can wait for it. `status` shows that as a gap, with a lag of 0. By reading, no write is lost. It was seen once, and what begins the wait is not known.

## Cause

`GroupReport::gaps()` shows moments that await a splitter's word as an open gap. What began the wait was not found.

## What was tried

Its logs were traced as far as they go.

## Test

None: it has not been reproduced.
