# An adoption drops what only absent nodes hold

**Found by** a model, by reading its own [fix](etcd-loss-discards-sound-journals.md). **State:** open.

## How it showed

After etcd is lost, `adopt` drops the unshipped writes whose nodes are all down.

## Cause

It takes the journals' records from the nodes that answer, and nothing names the others any more.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
