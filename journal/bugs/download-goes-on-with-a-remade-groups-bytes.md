# A download went on with a new group's bytes

Found by a model tester.

## How it showed

A group was deleted and made again during a download, whose body then had the new group's data.

## Cause

Each read named its group only by name.

## Fix

It names the group's id too.

## Cost

None.

## Test

`tests/known_issues/fixed/download-goes-on-with-a-remade-groups-bytes.py`.
