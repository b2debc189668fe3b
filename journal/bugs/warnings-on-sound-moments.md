# Sound moments had warnings

Found by a model tester.

## How it showed

After `--supersede` with a new disk, an earlier bookmark "may not be exact". So did moments after a plain kill of everything.

## Cause

Any full copy made all since the last comparison suspect. And a recheck that had found nothing left its moments unproven.

## Fix

Another disk's copy erases no evidence on the last one, so it marks nothing. A recheck that has compared every byte proves its moments.

## Cost

An outside write to the old disk that left no evidence gets no warning.

## Test

`ExactOrRefused.APowerCutOfEverythingLeavesEverySavedWriteAnExactPoint`, and `tests/known_issues/fixed/warnings-on-sound-moments.py`.
