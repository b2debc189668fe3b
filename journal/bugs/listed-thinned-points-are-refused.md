# `group show` listed thinned points that were refused

Found by a model tester of the operator's tools.

## How it showed

A host of a `gap` group was dead for longer than `--keep-all`. The points thinned since then were listed as restorable, and each was refused with 4.

## Cause and fix

Retention keeps such points for the day that the host vouches. The list cut its ranges at the last settled moment, but not its single points. It now cuts both, and leaves out withheld ones.
Dropping them from retention would have lost the other hosts' history.

## Test and cost

`Withheld.ThinnedPointsThatWaitForAHostAreNotListed`. It cost nothing.
