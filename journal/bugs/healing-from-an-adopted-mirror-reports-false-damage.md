# Healing from an adopted mirror reported false damage

Found by a model tester.

## How it showed

A cluster had adopted a mirror, and was mirrored in turn. `check --heal-from` called the new mirror's catalogues damaged whenever it was a commit behind.

## Cause

A mirror is never ahead of a sound bucket, and only a move marked a bucket as a mirror no more.

## Fix

A label beyond those of the mirror's note does so too, as it already did for `varve mirror`.

## Test and cost

`Mirror.OneThatWasAdoptedMayBeAheadOfTheBucketThatItHeals`.

It costs one read.
