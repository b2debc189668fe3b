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

## Cost

One more opening of a moment after each adoption. A standby that took a live owner's last commits during `adopt --fence` now needs `--take-back`.

## Test

`StandbySafety.SeesThatAnAdoptedBucketHasGoneBack`.
