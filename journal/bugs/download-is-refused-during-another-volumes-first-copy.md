# A download was refused during another volume's first copy

Found by a model tester.

## How it showed

The API gave 410 where `restore --volume` worked.

## Cause

It judged the whole group.

## Fix

It judges the one volume.

## Cost

None.

## Test

`tests/known_issues/fixed/download-is-refused-during-another-volumes-first-copy.py`.
