# `diff` listed a whole volume twice

Found by a model tester.

## How it showed

One sector differed, across a retirement.

## Cause

Volumes were paired by id, and printed by name.

## Fix

They are paired by name. Two that share no history have all of their maps compared.

## Cost

It fetches whatever the two store in different pieces.

## Test

`Diff.PairsAVolumeWithTheOneThatHadItsName`, and `tests/known_issues/fixed/diff-lists-a-volume-that-was-protected-again-twice.py`.
