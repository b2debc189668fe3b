# Two ways to give data up left no audit entry

Found by a model tester of the operator's tools.

## How it showed, and the cause

`gc --accept-loss` added nothing to `varve audit`: no entry was defined for it. By reading, nor did a `give-up` of withheld moments alone, since its entry depended on a reply that names only volumes.

## Fix

A collection is a job that its command asks about every second. An entry at its end would be missing if the command were interrupted, so it is made at the first call, once for each job. Every `give-up` that reaches a group is now listed.

In the same change, hosts lost the right to ask how any group ships, which no splitter did. Operators may `verify --repair`, as the refusals of `rollback` advise them to. There the manual's table was short, and the code right.

It costs one entry each. `Audit.ListsEachAcceptedLossOnceAndEachHostThatIsGivenUp` and `Roles.AHostIsNotToldHowOtherGroupsShip`.
