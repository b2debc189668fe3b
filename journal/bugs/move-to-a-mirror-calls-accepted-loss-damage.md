# A move to a mirror calls an accepted loss damage

**Found by** a model, by reading its own [fix](mirror-cannot-take-over-a-lost-bucket.md). **State:** open.

## How it showed

The first bucket is lost while its mirror is one commit behind, and the cluster moves with `--accept-loss`. That commit is then recorded as damage, and not as a gap, so `check` fails for as long as it is retained.

## Cause

The joined timeline still names the lost commits' objects, so that they can be healed.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/truth/move-to-a-mirror-calls-accepted-loss-damage.py` is expected to fail.
