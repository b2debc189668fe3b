# `--onto` does not follow a volume's name to a new volume

**Found by** a model, by reading its own [fix](standby-overwrites-a-retired-volumes-image.md). **State:** open.

## How it showed

If a volume's name is used again, a standby keeps the new one in a file, despite `--onto`, and warns only at its next start.

## Cause

The device still holds the retired volume, which the standby keeps.

## What was tried

No code was kept. Two ways were thought through. The step could treat the device as a disk that holds something else, and save what differs. But the retired volume would then be whole nowhere, once that step's moment has expired. Or the group could stop until an operator decides, which leaves all its volumes behind over a matter of placement. What would work is to copy the retired volume into a file first, as a long step of its own.

The warning now comes with the step that gives the new volume its file, and says how to give it the disk. The case used to pass on such a warning, and now demands the disk.

## Test

`tests/known_issues/truth/onto-does-not-follow-a-reused-name.py` is expected to fail.
