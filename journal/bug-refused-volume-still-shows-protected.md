# A refused volume still shows as protected

**Found by** a model tester of [the fix of missing volumes](bug-missing-volume-shows-protected.md). **State:** fixed in `status`. Open for `wait --protected`.

## How it showed

A host named a group that does not exist, or a volume that another host has. Its disk was in no restore, and `status` and `doctor` were clean.
And `wait --protected` exits with 0 while the group's cause is `volume-failed`.

## Cause

Failures were looked at group by group, and skipped if the group had that name from any host. `wait` asks only the log.

## Fix

Those two are the cause `volume-refused`, which touches no group, since the group that has the name is sound. It ends 11 minutes after the host last said it: the old host of a moved volume says the same as it ends.

`wait` is unchanged. Scripts, and one of our own tests, wait for a group beside a volume that is known to be missing, and would now time out. Whether they should is not decided.

## Tests

`test_a_mistyped_group_and_another_hosts_volume_need_attention`.

## Cost

A warning for 11 minutes after `volume move`, unless the old splitter was stopped first.
