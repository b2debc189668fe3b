# A whole moment was called lost after a power cut

Found by the first group of model testers.

## How it showed

Every node lost power and came back, and the splitter vouched. A time between the last write and the restart was refused as "lost with the journals" until the backlog had been shipped.

## Cause

A reader of the tail stops at the first record past its moment. That was the recovery's snapshot, which casts doubt on the moment. The vouch that ends the doubt comes later.

## Options

| Option | |
| --- | --- |
| Drop the check, since the point was resolved | It may have been resolved before the recovery, with writes that are now lost |
| Read on to the vouch | It may lie behind a long backlog |
| **Ask the leader for its present state** | One call, and only for a moment inside a recovery |

## Test and cost

`Moment.JustBeforeEveryNodeLostPowerOpensBeforeItIsShipped`. Nothing else changed.
