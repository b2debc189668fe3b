# Locks on SeaweedFS keep no readable past

**Found by** a model, by reading its own [fix](renewing-a-lock-hides-the-past.md). **State:** open.

## How it showed

SeaweedFS dates a version anew whenever its lock is renewed. So after the packs are hidden, and renewed once more, no `--as-of` restores them.

## Cause

That store dates a version anew at each renewal, and the catalogue of a time can be chosen only by its date.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/loss/locks-on-seaweedfs-keep-no-past.py` is expected to fail. It has no control, since two tries at one failed too. With a period of 14 days the packs were still dated anew within seconds, which 0.4.0 did not cause. With no lock, `--as-of` missed the newest catalogue, also in 0.4.0. That is not traced.
