# Deleting a group ended the restores that read it

Found by a model tester.

## How it showed

A restore threw its image away at its end, and `serve` gave I/O errors, though their pins still held the data.

## Cause

The look for new gaps passed on that the group was gone.

## Fix

A deleted group finds no more gaps, so that look succeeds.

## Cost

Writes that were never shipped go with the journals, so a moment that needs them still fails.

## Test

`tests/known_issues/fixed/deletion-ends-a-running-restore.py`.
