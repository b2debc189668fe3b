# A pack that was denied was never named or healed

Found by a model tester of 0.4.0.

## How it showed

The store answered 403 AccessDenied for one pack. `check` exited with 1, and recorded nothing.

## Cause

Only a passing error, or one about an archive class, could count as an object's own.

## The fix

[Any failure of a read gets the same proof](../store-answers.md). Keys that may read nothing stay a denial, since no other object is sent either.

## Tests and cost

`S3QuirksTest.AnyLastingFailureOfOneObjectIsDamageButNotOneOfAll`. A denied read makes one more request.
