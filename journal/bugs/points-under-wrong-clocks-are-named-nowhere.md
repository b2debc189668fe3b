# Kept points under wrong clocks were named nowhere

Found by a model tester.

## How it showed

Their positions restored, but nothing gave them.

## Cause

A refusal named only the nearest points that have a time.

## Fix

It also names the positions of nearer ones.

## Cost

None.

## Test

`tests/known_issues/fixed/points-under-wrong-clocks-are-named-nowhere.py`.
