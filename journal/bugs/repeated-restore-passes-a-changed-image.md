# A repeated restore passes a changed image, with a warning

**Found by** a model, by reading its own [fix](repeated-restore-calls-a-changed-image-verified.md). **State:** open.

## How it showed

A restore of two groups finishes the first, and fails on the second. The first's image is then written to. Run again, the command warns of that, but counts it as restored, and exits with 0.

## Cause

The manual allows using a finished image, so the change is no failure.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/truth/repeated-restore-passes-a-changed-image.py` is expected to fail.
