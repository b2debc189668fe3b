# `adopt --as-of` left the first label hidden

Found by a model tester of [the fix for markers](backdated-markers-defeat-as-of.md). It was never released.

## How it showed

A bucket that had been adopted before had a marker on every key, and was adopted as of a time after those. `owners/0` stayed hidden, so a renewal while the cluster was down took the bucket for empty.

## Cause

The adoption uncovers only what it has asked for, and it asks for labels from the roster's era on.

## Fix

It asks for every earlier label too, and for the note of each hollowed pack that it has uncovered.

## Test

The case, which has no hollowed pack.
