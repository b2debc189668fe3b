# A grown device stranded a clone

Found by a model tester.

## How it showed

A half-filled device was grown while it was served. After a clean restart it was refused.

## Cause

A larger size was allowed only after a crash.

## Fix

A half-filled device may have grown after a clean stop too. Its marks, its sampled pages and its count of writes still have to match.

## Test and cost

`HalfFilled.ADeviceThatHasGrownGoesOnAfterACleanStop`.
