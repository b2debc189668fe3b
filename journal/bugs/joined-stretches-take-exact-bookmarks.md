# Joined stretches of doubt take exact bookmarks along

**Found by** a model, by reading its own [fix](hundredth-warning-spreads-over-exact-bookmarks.md). **State:** fixed.

## How it showed

Past 2,000 unproven or suspect stretches in a group's life, exact moments and bookmarks between two of them are doubted too.

## Cause

The nearest two are joined with no look at bookmarks, and expired ones are never dropped.

## Fix

Unproven and suspect stretches now follow the rule for gaps. Past 2,000, each collection joins those that have only expired history between them, and past 10,000 the nearest, but never across a bookmark.
The log itself, which knows no bookmarks, joins two only at 20,000, so that takes 10,000 new ones between two collections.

## Test

`OutageMerge.StretchesOfDoubtAreJoinedOnlyWhereNothingIsKept`.
