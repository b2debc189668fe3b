# Frequent `varve gc` turned the scrub off

Found by a model tester in the first check of 0.2.0.

## How it showed

With `gc` run more often than collection runs by itself, a damaged pack was never found. It was found within seconds once those runs stopped.

## Cause

Every collection put the next routine one off by a whole period, and only routine ones scrub, read old timelines again, and heal.

## The fix

`gc` puts a routine collection off for three periods at most, and that one scrubs the share of all the time since the last. Letting `gc` scrub was the other option. It would have left the other two jobs undone, and `gc` would have had to wait for hosts to heal what it found.

## Test and cost

`Damage.IsFoundByTheScrubHoweverOftenACollectionIsOrdered`. A cluster with frequent `gc` runs one more collection every three periods. The collector's status gains a counter.
