# A refused pack slows readers after it is healed

**Found by** a model, by reading its own [fix](refused-pack-is-not-rebuilt.md). **State:** open.

## How it showed

A healed pack's refused version costs each new reader 20 s. A missing pack that the scrub meets shows in `status` only after the next collection.

## Cause

The old version stays until the pack expires, and each process proves its refusal anew. An absence is recorded only by a check, which only a routine collection begins.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
