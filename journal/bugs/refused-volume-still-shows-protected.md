# A refused volume still shows as protected

**Found by** a model tester of [the fix of missing volumes](missing-volume-shows-protected.md). **State:** fixed.

## How it showed

A host named a group that does not exist, or a volume that another host has. Its disk was in no restore, and `status` and `doctor` were clean.
And `wait --protected` exited with 0 while the group's cause was `volume-failed`.

## Cause

Failures were looked at group by group, and skipped if the group had that name from any host. `wait` asked only the log.

## Fix

Those two are the cause `volume-refused`, which touches no group, since the group that has the name is sound. It ends 11 minutes after the host last said it: the old host of a moved volume says the same as it ends.

`wait` was left alone at first, since a script may wait for a group beside a volume that is known to be missing, as one of our own tests did. But a script that goes on after `--protected` takes every disk for safe.
So it now waits while the group has `volume-failed`, by the same rule as `status`, and its timeout names the volume, the host's reason and the way on.
Its other timeouts blamed a splitter that was running. They now name a doubt, a rollback or a failed `verify`.

## Tests

`test_a_mistyped_group_and_another_hosts_volume_need_attention`, `test_a_volume_that_never_started_needs_attention_until_it_is_mended_or_given_up`.

## Cost

A warning for 11 minutes after `volume move`, unless the old splitter was stopped first. `wait --protected` takes one more call, and 3.5 s more while etcd is down.
