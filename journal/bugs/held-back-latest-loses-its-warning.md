# A `latest` that was held back loses its warning

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** fixed.

## How it showed

A host was killed while a leader was paused, so `latest` was held back. `restore --json` of it ended after the host had compared its primary. The images lacked writes that had been acknowledged before the command,
yet it exited with 0, and `warnings` was empty. The last line of the plain output has no mark either. Only the log, at the start, had the warning.

## Cause

`with_caveats()` works the warnings out again when the result is printed, from the state that `confirm_at_end()` has just fetched. If the doubt has been settled meanwhile, nothing shows any more that `latest` was held back.

## Fix

The source remembers that it held `latest` back, and `caveats_of` gives that warning for as long as it is asked about that moment. All readers go through those two.
A later state cannot tell by itself: a silent host's `latest` is older than the present too, and lacks nothing.

## Test

`ExactOrRefused.LatestKeepsItsWarningThoughWhatHeldItBackEndsWhileItIsRead`. [The case](../../tests/known_issues/fixed/held-back-latest-loses-its-warning.py) passes.
