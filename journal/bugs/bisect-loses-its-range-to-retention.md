# `bisect` lost its range to retention

Found by a model tester of the operator's tools.

## How it showed

A slow search ran while the bad write was near the end of `--keep-all`. It loaded a thinned catalogue, searched what was left, and named a write long after the bad one, with exit code 0.

## Cause

A reader could hold single moments only, and the search held none. It took thinned moments for ones that had never been.

## Options

| Option | |
| --- | --- |
| Hold each candidate | There may be a million |
| Stay on the first catalogue, which the pin keeps | It lacks what was not shipped yet |
| **A pin may hold every moment from one on** | History stops ageing there while the search runs |

From the store alone nothing can be held. So the search also checks that retention has not entered what is left of its range, and otherwise fails with 5.

## Test and cost

`Bisect.KeepsItsRangeFromRetentionOrElseFails`. A group frees nothing that is later than `--good` until the search ends, or five minutes after it dies. The hold is an entry of the existing list, with the greatest time.
