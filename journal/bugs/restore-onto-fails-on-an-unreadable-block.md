# `restore --onto` fails on an unreadable block

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

It exited with 1 at each try.

## Cause

The same as for [a standby](standby-never-mends-rot-on-btrfs.md), whose comparison it shares.

## Fix

What cannot be read differs.

## Cost

None.

## Test

`StandbySafety.MendsAPageThatCannotBeRead` for the comparison, and the case on btrfs.
