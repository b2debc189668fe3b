# A dead host holds a newcomer's `latest` back

**Found by** a model, by reading its own [fix](one-dead-host-refuses-the-whole-group.md). **State:** open.

## How it showed

A `slow` group's only splitter dies, and another joins with a volume of its own. The group's `latest` lacks the newcomer's saved writes for as long as the first is silent.

## Cause

The silent host may be bypassed, and those moments would then be torn.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/hangs/dead-host-holds-a-newcomers-latest.py` is expected to fail.
