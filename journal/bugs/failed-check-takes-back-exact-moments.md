# A failed check takes back moments that were served as exact

**Found by** a model, by reading its own [fix](../exact-or-refused.md). **State:** open.

## How it showed

A moment during a disk's check can be served as exact, and fall into a gap when that check fails.

## Cause

Such a moment counts as exact while the application has read only checked ranges, but a failed check opens its gap from the start.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
