# `--from` of a retired volume tears its group

**Found by** a model tester, from reading the rule for other hosts' splitters. **State:** open.

## How it showed

Two hosts of a group each wrote after a bookmark. One stopped, and its volume was retired. It was then filled with `--from GROUP@BOOKMARK` while the other host's splitter ran on.
Nothing was refused, and `wait --filled --protected` exited with 0. `latest` had one volume from the bookmark and one from the present, with no warning. Without the retirement the start is refused.

No saved write is lost, and that point is what the disks held. But the manual says that a group has no point that mixes old disks with new ones unless an operator asks for it.

## Cause

Other hosts' volumes must follow only if the attachment takes one of its own back. `takes_back()` (`src/stored/format/origin_change.cc`) judges that by the volume's last write in the group's state, and a retired volume has no entry there.

## Options

Neither was tried.

| Option | Cost |
| --- | --- |
| Count a volume that the state lacks as taken back | One that was not written after the point is refused too, until it is named as `GROUP/VOLUME@POINT`. Clones and volumes that are added later must stay exempt |
| Keep the time of a retired volume's last write | A stored field |

## Test

`tests/known_issues/wrong/from-of-a-retired-volume-tears-its-group.py`, which is expected to fail.
