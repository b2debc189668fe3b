# `--from` of a retired volume tears its group

**Found by** a model tester, from reading the rule for other hosts' splitters. **State:** fixed.

## How it showed

Two hosts of a group each wrote after a bookmark. One stopped, and its volume was retired. It was then filled with `--from GROUP@BOOKMARK` while the other host's splitter ran on.
Nothing was refused, and `wait --filled --protected` exited with 0. `latest` had one volume from the bookmark and one from the present, with no warning. Without the retirement the start is refused.

No saved write is lost, and that point is what the disks held. But the manual says that a group has no point that mixes old disks with new ones unless an operator asks for it.

## Cause

Other hosts' volumes must follow only if the attachment takes one of its own back. `takes_back()` (`src/stored/format/origin_change.cc`) judges that by the volume's last write in the group's state, and a retired volume has no entry there.

The splitter also told the log that such a point was of no group and had no time, as it does for a clone.

## The fix

**A volume is judged by its name, whether or not the group still has it.** The state keeps each retired name's last write beside the time of its retirement, and the splitter gives the point's time for every fill from the volume's own name and group.
A name that the state has forgotten, or that an earlier release retired, counts as written.

| Option | Why not |
| --- | --- |
| Count every volume that the state lacks as taken back | A dead host's volume that is retired, and later returns from its last moment, would be refused beside running hosts, though it loses nothing |
| Ask the timeline whether it was written between the point and its retirement | Thinning makes that inexact, and the log would have to take the splitter's word |

Clones stay exempt. So does a volume that is added under a `--from` that its state directory has used before, as the manual says.

## Tests

The two tests of `OriginChange` that name a retired volume, and `tests/known_issues/fixed/from-of-a-retired-volume-tears-its-group.py`.
