# A `bisect` that began without etcd never held its range

Found by a model tester of the core.

## How it showed

etcd had no quorum for the first seconds of a `bisect`. Retention later thinned the moments that it was searching, and it exited with 5.

## The cause

A reader that got no hold asks again when etcd is back. It remembered only its last hold, and `bisect` takes two: its first moment, and all later ones.

## The fix

It remembers all, and names each whenever it loads a catalogue. Naming only those that had failed was rejected: a pin can lapse and be made anew by any load, and the reader cannot tell.

## Tests

`Holds.OneThatEtcdCouldNotTakeIsMadeOnceItCan` now takes both.

## Cost

A `bisect` makes one more call for each load of a catalogue.
