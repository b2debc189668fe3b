# A dead host refused another host's volume

Found by a model tester.

## How it showed

A newcomer's saved write was refused, even for its own volume.

## Cause

The dead splitter had the right to bypass, so it held the whole group's moments.

## Fix

That hold refuses nothing to a reader that names only other volumes.

## Cost

The whole group's moments, and its `latest`, still wait. The silent host may be bypassed, and they would then be torn.

## Test

`tests/known_issues/fixed/one-dead-host-refuses-the-whole-group.py`.
