# A half-released guest has exact points that lack its writes

**Found by** a model reader, at `97512ea5`. **State:** open.

## How it would show

`vm release` puts overlays on the volumes, and is killed. The guest writes to those for a day. A restore of any time in that day, or of a bookmark made in it, exits with 0 and no warning, and has the disks as they were when the release began.
Other volumes of the group have their later writes, so such a point is no moment of the group.

`status` does say "half moved", once the command has gone. But if `vm protect` is the way on, its gap opens only then, so the day stays exact in the history of a guest that was never released.

That breaks the README's second promise. [The manual](../../docs/vms.md#if-a-command-is-cut-short) says that such a guest's last point is from when the release began.

## Cause

`Move::leave()` (`src/host/service/machine_move.cc:285`) adds the overlays, and does not hold the volumes as `add_volumes()` does. They stay attached and protected, and their splitter vouches for them.
`test_a_kill_at_any_step_can_be_followed_by_either_command` asks only that `latest` restores to some write.

## A way to mend it

Hold the volumes just after the overlays are on, and have the splitter do so when it sees an overlay on one. The last point must then still be `latest`.

No fix has been tried, and no test has been written. Nothing was run.
