# `recover` refuses sound disks

**Found by** a model tester, in [the plans' entry](../recovery-plans.md). **State:** open.

## How it showed

A stopped standby's image is touched, and no byte of it changes. `recover` refuses it, though the store could show that it is right.

## Cause

`recover` goes by a file's time and identity, and compares nothing itself. It tells an empty disk from a used one by its first 256 MiB.

## What was tried

That threshold was raised after a tester's case, which only moved it.

## Test

`tests/known_issues/hangs/recover-refuses-sound-disks.py` is the case of the first, and is expected to fail.
