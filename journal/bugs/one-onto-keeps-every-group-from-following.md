# One `--onto` keeps every group from following

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

After its volume was retired, or with its device missing, the standby did not start.

## Cause

All links were checked before any group began.

## Fix

Each group makes its own links at its first look, and a failure is that group's trouble. A disk that the volume has or had needs nothing.

## Cost

A service with a mistyped `--onto` runs, and reports that group as failing.

## Test

`test_trouble_with_one_onto_stops_no_other_group`.
