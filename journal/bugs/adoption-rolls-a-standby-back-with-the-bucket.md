# An adoption rolls a standby back with the bucket

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The bucket went back, and the standby refused to follow. After `adopt` it followed.

## Cause

It compared catalogues' numbers, and a new era's are always higher.

## Fix

Across eras it opens its own moment's time in the new history, gaps or not, and compares the position of the last change. A bucket that lost only idle commits passes. A start-over has no point before the held one, goes forward, and is followed as before. `recover` uses the same function, and names both ways on.

## What else was considered

Refusing whenever the moment is in a gap of a new era would also refuse for gaps that a host reports, whose writes the bucket has.

The first version failed 2 of 60 seeds of the simulator. An owner that is fenced commits for some seconds more. A standby took those commits, and then refused the adopted history, which would have stopped a failover with `--fence`. So a step first asks whether the next era's label exists. An adopter writes that before it reads the catalogues, so a standby never gets ahead of it.

## Cost

One more opening of a moment after each adoption. One more request for each step.

## Test

`StandbySafety.SeesThatAnAdoptedBucketHasGoneBack`.
