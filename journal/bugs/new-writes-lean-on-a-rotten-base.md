# New writes lean on a rotten base

**Found by** a model, by reading its own [fix](base-whose-check-fails-counts-as-seen.md). **State:** open.

## How it showed

A pack rots in its middle. New writes are stored as differences from it, since a base is checked only by its last byte. They count as shipped, but cannot be restored.

## Cause

A base is looked for once, by its last byte, and is not read again while a node has it cached.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/loss/new-writes-lean-on-a-rotten-base.py` is expected to fail.
