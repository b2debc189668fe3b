# A long refusal of a sound object fails reads

**Found by** a model, by reading its own [fix](outage-of-part-of-the-store-fails-live-reads.md). **State:** open.

## How it showed

If the store refuses one sound object while others answer, `restore` and `verify` exit with 6 after 20 s, and reads of `serve` fail after 2 minutes.

## Cause

Some stores report rot by refusing the object, so a lasting refusal counts as damage.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
