# A hung state directory holds writes after a second event

**Found by** a model, by reading its own [fix](hung-state-directory-stops-all-writes.md). **State:** open.

## How it showed

A `gap` group's state directory hangs, and the cluster then stalls. A write waits without a limit, whatever `--max-stall` says.

## Cause

There the directory would hold the only record of the write.

## What was tried

This is what that fix leaves. Two ways were weighed, and neither was built.

| Option | Why not |
| --- | --- |
| Go on, and keep the dirty ranges in memory | After a crash the note would say that the log has every write, so the splitter would vouch for moments that lack some |
| Mark the note beforehand, for as long as the splitter runs | Every crash of a `gap` host would then be a gap and a whole copy |

## Test

`tests/known_issues/hangs/hung-state-directory-holds-a-gap-group.py` is the case of the first, and is expected to fail.
