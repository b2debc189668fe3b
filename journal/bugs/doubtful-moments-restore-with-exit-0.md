# Torn moments restored after `give-up`

Found by a model tester.

## How it showed

After `give-up`, a time and `latest` had one host's write without another's earlier one, with exit code 0.

## Cause

Unproven moments only drew a warning.

## Fix

They are refused unless that command has `--unproven`, and `latest` stays before them. See [Exact or refused](../exact-or-refused.md).

## Cost

After `give-up`, `latest` lacks the other hosts' writes until the lost host's volumes are moved or retired.

## Test

`tests/system/test_doubt.py`, and `tests/known_issues/fixed/doubtful-moments-restore-with-exit-0.py`.
