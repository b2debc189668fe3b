# A restarted splitter forgets the new nodes

**Found by** a model, by reading its own [fix](running-splitter-never-learns-of-new-nodes.md). **State:** open.

## How it showed

A cluster's nodes are replaced while a host writes, and the last old one dies. The splitter has learned of the new ones, but forgets them when it restarts, so it serves nothing.

## Cause

A splitter keeps what it has learned only in memory, and a node only on its disk.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/hangs/restarted-splitter-forgets-new-nodes.py` is the case of the first, and is expected to fail.
