# Hopeless packs took every turn to rebuild

Found by a model tester of 0.4.0.

## How it showed

41 packs were lost. The journals had the newest, which was never tried.

## Cause

A check tried 32 packs, always the first, because each try may walk all timelines.

## The fix

One walk finds, for all lost packs at once, those whose named writes all lie within the journals. Each of those is tried, with no limit. Trying them in another order would only have moved the starvation.

## Tests and cost

`Rebuild.HopelessPacksNeitherStarveNorBarAnother`. One more walk of the timelines in a check that has something to rebuild.
