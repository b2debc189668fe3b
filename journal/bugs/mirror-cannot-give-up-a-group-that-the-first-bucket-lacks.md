# A mirror could not give up a group that the first bucket lacks

Found by a model tester.

## How it showed

After `adopt --as-of` a time before some group was made, the mirror failed for good, also with `--accept-loss`. No audit ran again.

## Cause

`look` called the missing catalogue damage, before the consent was consulted.

## Fix

It is history that the first bucket lacks, like any other. With the consent, the mirror publishes the group as deleted.

## Test and cost

`Mirror.KeepsAGroupThatCameBackForTheWholeDelayAndCanGiveUpOneThatDidNot`.

It costs nothing.
