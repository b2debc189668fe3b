# A repeated restore called a changed image verified

Found by a model tester.

## How it showed

A restore of many groups was run again after one of its images had been written. It listed that image as restored, with no warning.

## Cause

Its note had only each image's identity.

## Fix

The note has the time of the last write too. An image that has been written since is left alone, as the manual promises, and the result says that it has changed.

## Cost

The command still exits with 0, since using a finished group is allowed.

## Test

`tests/known_issues/fixed/repeated-restore-calls-a-changed-image-verified.py`.
