# A longer `--keep-all` dropped every thinned point

Found by a model tester of the operator's tools.

## How it showed

`group set g --keep-all 30d --keep none` on the default policy asked nothing, and the next collection deleted all the hourly points,
though each was younger than 30 days. No fault was needed.

## Cause

Two pieces of code judged the same change. The command took a tier for covered when the new `keep_all` was at least as long. `plan_retention` knew
`keep_all` only as `all_since`, which never moves back, so an earlier point stayed only if a tier or a pin named it.

## Options

| Option | |
| --- | --- |
| Make the command ask | The user would have to give up points in order to keep more. Nobody wants that |
| Keep the old tier in the policy until `keep_all` has passed | More state, and `group show` would list a tier that was removed |
| **Keep each thinned point that is younger than `keep_all`** | One line. It is what the policy's words say, and what the command assumed |

## Test and cost

`Retention.ALongerKeepAllKeepsThinnedPointsUntilItHasPassed`. A point that was kept for a pin stays too, after the pin has gone, while it is younger
than the lengthened `keep_all`. No format changed.
