# Objects that are away for a moment leave a comparison's moments unproven for good

**Found by** the simulator: seed 4904 of `24c72014`. **State:** fixed in part.

## How it showed

A host of a `slow` group lost power, and its log changed leader before it was back, so it compared its primary with its history. The bucket was empty for a while just then.
The host logged that what its primary had held `can no longer be compared with its history`. The 5.6 s from the crash to the end of the comparison stayed unproven after the objects were back. `--unproven` gives them.

## Cause

By the log and by reading: `check` in `overwritten_check.cc` gives a sum up at the first `kDamaged`, and cannot tell a lost object from one that is away.

## Fix

A comparison asks again for two minutes from the first damage that it meets, as the check of a `--from` disk does. It waits once, however many sums are hit. With real damage, `latest` is therefore held back two minutes longer.

## What is left

Objects that are away for longer still cost the proof of those moments. [The check of a `--from` disk](interrupted-check-leaves-moments-unproven.md) has the same bound. Without one, real damage would hold `latest` back for ever.

## Test

`Blackout.AComparisonOutwaitsObjectsThatAreAwayButNotThoseThatAreLost`, which fails without the fix.
