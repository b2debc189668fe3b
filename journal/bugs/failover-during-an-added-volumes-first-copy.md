# A failover during an added volume's first copy drops the other volumes' writes

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The site was lost during that copy. The standby had stayed before it, `adopt` listed the same moment, and `recover` failed with 5 even after the volume was retired.

## Cause

All three asked for a point of the whole group, and there is none during a first copy.

## Fix

At the second site a volume joins the group's moments when its first copy ends (`StoredPoints`). The standby follows the others meanwhile, with a warning. `adopt` lists that moment, and the retirement. `recover` still refuses until the volume is retired or given a disk, before it releases anything, and so does its test.

## What else was considered

Staying until the retirement keeps every moment whole. But the printed `protect` would still drop days of writes by default, and the standby would have to fetch them on the day.

## Cost

A standby's moment may lack a volume that the application already uses. The point before the copy is retained, and `--at` goes there.

## Test

`StandbySafety.FollowsTheOtherVolumesWhileAnAddedOneIsFirstCopied`, and `test_site_loss.py`.
