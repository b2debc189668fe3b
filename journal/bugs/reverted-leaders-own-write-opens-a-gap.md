# A reverted leader's own write opened a gap

**Found by** the simulator, in seed 249. **State:** fixed.

## How it showed

A leader went back with its memory while etcd was down, and took one more write, which it could not commit. Nothing that was saved was lost, yet the next epoch got a gap of 3 s.

## Cause

The change of epoch copies the true log's tail into that node's old stream, behind its own records. When that copy was [heard](node-reverted-with-its-memory-cuts-the-log-short.md#an-end-that-one-copy-gave-is-unproven),
the tail said that the write's position was committed. That was true of another record.

## Fix

A record shows the commit only of those that its hash follows from. Such a write now counts as one that may never have been acknowledged, so its splitter sends it again.

## Test

`GoneBack.ARecordOfAnotherLogShowsNoCommitOfTheSilentCopysWrite`. The seed passes with this change alone.
