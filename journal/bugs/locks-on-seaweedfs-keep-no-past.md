# Locks on SeaweedFS kept no readable past

Found by a model, by reading its own [fix](renewing-a-lock-hides-the-past.md).

## How it showed

SeaweedFS dates a version anew whenever its lock is renewed. So after the packs were hidden, and renewed once more, no `--as-of` restored them.

## Cause

The catalogue of a time can be chosen only by its date, and we took `LastModified` for that.

## Fix

SeaweedFS makes each version's id from the nanosecond at which it is written, and an id never changes. The client reads the date from there, so the choice of versions and the schedule of renewals are both right again.

| Option | |
| --- | --- |
| Refuse a lock on such a store | A cluster that runs on one would lose what its locks have kept |
| Take any id of that shape for a time | About one in twenty random ids of another store would pass for a date of the last years |
| **Do so if the store's `Server` header says SeaweedFS** | Behind a proxy that drops the header, a pass still fails and says why |

## Test

The case, and that of the earlier fix, on SeaweedFS 4.18.
