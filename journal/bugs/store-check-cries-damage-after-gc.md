# `check --from-store` reported damage that a collection had caused

Found by a model tester in the first check of 0.2.0.

## How it showed

A collection replaced the list of thinned points between the check's two walks. The check exited with 6 on a sound bucket.

## Cause

Nothing pins what such a check reads, so it repeats itself until the same damage shows twice. But the second walk threw, past that loop.

## The fix

A thrown complaint counts like any other. Two more ways to a false report were closed, both from reading:

- One confirmed complaint made it report all of that attempt's, also those that a collection had just caused. It now goes on until all are confirmed, and reports only those that are.
- A pack that is hollowed during each of two attempts gives the same complaint twice. A complaint now includes the pack's version, read after the attempt and so before the next one's catalogues.

Keeping the list in memory between the walks would have mended only this one object.

## Test and cost

`StoreCheck.FindsNoDamageWhereACollectionHasPassedBetweenItsSteps`. One more request for each damaged pack. A bucket that is collected faster than it can be checked is still refused with 1 after five attempts.
