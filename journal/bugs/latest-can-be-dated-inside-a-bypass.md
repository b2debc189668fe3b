# `latest` can be dated inside a bypass

**Found by** a model, by reading its own [fix](late-writes-label-passes-for-an-exact-time.md#what-is-left). **State:** open.

## How it showed

If its last write arrived late, `latest` can carry a time inside a bypass, though its bytes are a true moment from before it.

## Cause

A write is labelled when it reaches the leader, and `latest` takes the label of its last write.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
