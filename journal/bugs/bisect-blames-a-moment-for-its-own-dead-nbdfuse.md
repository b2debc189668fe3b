# `bisect` blamed a moment for its own dead `nbdfuse`

Found by a model tester.

## How it showed

`bisect --files` named write 21 for write 30.

## Cause

Nothing looked at that child once it had started.

## Fix

A trial fails if one of them has ended. Drills share that code.

## Cost

None.

## Test

`tests/known_issues/fixed/bisect-blames-a-moment-for-its-own-dead-nbdfuse.py`.
