# The `protect` that a standby prints is refused for a volume that was retired since

**Found by** a model tester. **State:** fixed, wherever the release can reach the cluster. **Kind:** lesser: it stops a recovery by hand half-way.

## The promise

standby.md: `--release` "prints the `varve protect --from` that takes them". Step 5 of the failover runs that command.

## How it showed

A standby holds a moment from before `g/log` was retired, as a delayed one does after a mistake. The printed command takes `g/data` back to that moment, and refuses `g/log`: "`--from` cannot be checked, since the volume was retired". It showed in two runs of two. Without the retirement both are served. No byte is lost.

## Cause

`print_standby` claimed the point for the whole group. It is what [the fix for `restore`](printed-protect-is-refused-for-a-retired-volume.md) left.

## Fix

`--release` asks the cluster of its config which volumes have been retired, and prints what `restore` would. The runbook has adopted the bucket and exported that config by then.

| Other option | Why not |
| --- | --- |
| Keep the retired volumes in the standby's note | A stopped standby never sees the retirement, as in the case |
| Let the splitter pass over the claim | It would serve any disk, on a claim that nothing had checked |

## Cost

A release whose config names a cluster that is down prints its command 5 s later. It then names the whole group, as it does with no config, and the splitter's refusal says what to give.

## Test

`test_a_release_claims_no_point_for_a_volume_that_was_retired_since`, and `tests/known_issues/fixed/standby-prints-a-protect-that-is-refused.py`.
