# History was left unlocked after a move to the mirror

Found by a model tester.

## How it showed

After a move, passes skipped the mirrored objects for up to a third of the period, while `status` said that locks were renewed.

## Cause

A pass infers each lock from when the last pass began, and that had been on the other bucket.

## Fix

etcd keeps, with the status, the id of the oldest version of the bucket's label. A pass that finds another renews everything, whatever led it to that bucket. Each node compares them when it starts, and a move brings the next pass forward.

## What else was considered

Clearing the status at a move would miss a copy that other tools made, and nodes that name different buckets.

## Test and cost

`test_locked_mirror.py`.

One small listing for each pass. The first pass after an upgrade renews every lock once.
