# A moment that was served without etcd can change

**Found by** a model reader, in [a changed test](../loosened-tests.md#a-moment-that-every-disk-has-forgotten). **State:** open.

## How it showed

While etcd is down, an unshipped moment is restored as exact. Every journal, the state directory and the primary then go back to before its write. The same time now restores without that write, and with no warning.

## Cause

Before a moment is called exact, its leader notes it in etcd. Without etcd nothing outside those disks knows of it. The rule that refused it also refused the time after every kill of hosts and nodes together, and [is gone](hosts-absence-costs-sound-moments.md#killed-together).

## What would mend it

The disks are the same as after a harmless kill, but the bucket need not be. While etcd is down, the leader could put that note in the store before it answers the reader, and a recovery could read it beside etcd's.
That costs such a restore one request, and refuses nothing. Only with the store down too is it beyond any design. This has not been tried.

## Test

`WithoutEtcd.AMomentOutlastsAKillOfEverythingAndIsWholeEvenIfEveryDiskHasForgottenIt` passes, and shows it.
