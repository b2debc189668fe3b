# A position named a new group's bytes

Found by a model tester.

## How it showed

A group was deleted and made again. A position that had been printed for the old one restored the new one's data.

## Cause

Every new log counted from 1.

## Fix

A group whose name has had a catalogue begins at the time in microseconds, as a log does after a loss. Old positions then lie before its first copy, and are refused with 5.

## Cost

Such a group's positions have 16 digits. A group of the same name in another cluster with another bucket still counts from 1.

## Test

`ExactOrRefused.AGroupThatIsMadeAgainUsesNoPositionOfTheLast`, and `tests/known_issues/fixed/position-is-reused-by-a-remade-group.py`.

## What was tried

A jump for every new group would cover that other cluster too. It was rejected since people read and type positions.
