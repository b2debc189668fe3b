# A torn group restored after its host went back

Found by a model tester.

## How it showed

A `gap` host wrote alone, and went back to a snapshot. A time in its silence restored torn, with exit code 0.

## Cause

The log marked the silence as unproven, which only drew a warning.

## Fix

Unproven moments are refused. See [Exact or refused](../exact-or-refused.md).

## Cost

The silence of any `gap` host that crashed, or was stopped for over 2 s, needs `--unproven` for good. Nothing tells those from a snapshot.

## Test

`tests/unit/splitter/went_back_test.cc`, and `tests/known_issues/fixed/forgotten-lone-writes-leave-no-gap.py`.
