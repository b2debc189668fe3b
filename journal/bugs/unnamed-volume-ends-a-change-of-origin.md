# An unnamed volume ends a group's change of origin

**Found by** a model, by reading its own [fix](../change-of-origin.md). **State:** open.

## How it showed

After `--from`, a group's moments mix old and new if another host's old splitter still runs. A disk that equals a held-back `latest` is taken without `--from`.

## Cause

A live splitter of a volume that `--from` did not name counts as its wish to stay. A plain start compares its disk with `latest`, and does not ask whether that is held back.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
