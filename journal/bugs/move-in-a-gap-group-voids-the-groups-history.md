# Moving a volume of a healthy `gap` group voided its history

Found by a model tester of the operator's tools.

## How it showed

After `volume move`, the log refused the old splitter's vouch and waited for it for ever. `latest` lacked the volume's last writes, and when the new host started,
all moments since the move became a gap, for the other hosts too. No fault was needed.

## Cause and fix

Those of [a retirement](retire-in-a-gap-group-drops-the-last-writes.md): the old splitter now promises not to go alone before the volume is moved, so nothing waits for it.
Letting the log take one last vouch from the fenced splitter would also do, but not if that splitter is then stopped or cut off, and it would weaken the fence.

## Test and cost

`test_a_running_splitter_vouches_before_its_volume_leaves`. The cost is the same.
