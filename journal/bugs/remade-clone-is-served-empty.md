# A clone that was made anew was served empty

Found by a model tester.

## How it showed

A clone's group was deleted and made again, and the store stalled at the next start. The empty disk was served and protected.

## Cause

A volume whose protection had ended was served after any error, before its disk was judged. A served disk is never filled.

## Fix

It is served without the log only if no `--from` waits to be used, and its disk passes the tests that need no log. A refusal is never passed over.

## Test and cost

`HalfFilled.ACloneThatIsMadeAnewWaitsOutAnOutageAndIsNeverServedEmpty`, and `ADeletedCloneThatIsAsItWasLeftIsStillServed`.
