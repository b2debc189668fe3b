# A refused list of points is made again from the policy

**Found by** a model, by reading its own [fix](outage-of-part-of-the-store-fails-live-reads.md). **State:** open.

## How it showed

If the store keeps refusing a sound list of points and its copy, or a sound segment, healing may drop points.

## Cause

`mend_now` takes a lasting refusal for damage, and `load_copy_of_points` takes a refused copy for none.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
