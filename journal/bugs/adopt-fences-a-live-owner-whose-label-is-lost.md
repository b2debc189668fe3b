# `adopt` fences a live owner whose label is lost

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

An owner that said `bucket-emptied` answered no roll call.

## Cause

It kept silent for any trouble with the bucket, also the one that can pass.

## Fix

Only an owner that is fenced or outrun keeps silent.

## Cost

None.

## Test

`RollCall.AnOwnerWhoseLabelIsLostAnswers`.
