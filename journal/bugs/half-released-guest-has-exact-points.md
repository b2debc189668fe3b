# A half-released guest has exact points that lack its writes

**Found by** a model reader, at `97512ea5`. **State:** fixed.

## How it would show

`vm release` puts overlays on the volumes, and is killed. The guest writes to those for a day. A restore of any time in that day, or of a bookmark made in it, exits with 0 and no warning, and has the disks as they were when the release began.
Other volumes of the group have their later writes, so such a point is no moment of the group.

`status` does say "half moved", once the command has gone. But if `vm protect` is the way on, its gap opens only then, so the day stays exact in the history of a guest that was never released.

That breaks the README's second promise. [The manual](../../docs/vms.md#when-something-goes-wrong) says that such a guest's last point is from when the release began.

## Cause

`Move::leave()` (`src/host/service/machine_move.cc:285`) adds the overlays, and does not hold the volumes as `add_volumes()` does. They stay attached and protected, and their splitter vouches for them.
`test_a_kill_at_any_step_can_be_followed_by_either_command` asks only that `latest` restores to some write.

## Fix

`vm release` holds the volumes *before* it adds the overlays, and waits until the log has the gap. Holding them afterwards would leave a kill between the two steps wrong. `latest` is the moment before the gap.

That alone would have cost more than it mended: a volume that stops in a gap leaves it open, so the group's other guests would have had no points until an administrator retired it. So a release that began with every disk on its volume ends the gap as it removes them, in the same order to the splitter. They then hold one moment of the guest, as they did before this fix.
A release that goes on from a kill cannot know that the overlays were made at one instant, since `vm protect` may have been half way. It leaves the gap open.

The same wrong answer had another way in. Backup software puts a snapshot over a volume, and merges it later. `status` said so, but the moments passed for exact, even those torn by the merge. The splitter's watch now holds a guest's volumes while any lies below another image, and lets them go when the guest writes each directly. That also ends the hold of a command that was killed just after it, or just before letting go.
The watch looks every 5 s, so the first seconds under another program's snapshot still pass for exact, with the disk as it was at the snapshot.

## Test

`test_a_guest_that_writes_above_its_volumes_has_no_points`.

A second model reader found that the watch saved its list before it opened the gap, so a full state directory kept the moments exact. The gap now opens first. That has no test.
