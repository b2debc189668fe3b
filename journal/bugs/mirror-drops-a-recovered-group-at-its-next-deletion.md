# A mirror dropped a recovered group at its next deletion

Found by a model tester.

## How it showed

A deleted group came back by `adopt --as-of`. When it was deleted again, the mirror dropped it at once.

## Cause

The time of the first deletion stayed in the mirror's note.

## Fix

It is cleared whenever the first bucket shows that group alive.

## Test and cost

`Mirror.KeepsAGroupThatCameBackForTheWholeDelayAndCanGiveUpOneThatDidNot`.

It costs nothing.
