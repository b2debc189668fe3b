# A running `serve` needed a leader for shipped writes

Found by a model tester.

## How it showed

With the leader gone, a read of a write that had been shipped since `serve` began waited for ever.

## Cause

A moment looked at a newer catalogue only after damage or expiry.

## Fix

It also does when the journals cannot be reached, and reads from the store if that has the writes.

## Cost

The first such read waits for the call to the leader to time out.

## Test

`tests/known_issues/fixed/running-serve-needs-a-leader-for-what-is-shipped.py`.
