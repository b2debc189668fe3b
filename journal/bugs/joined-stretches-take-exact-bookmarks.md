# Joined stretches of doubt take exact bookmarks along

**Found by** a model, by reading its own [fix](hundredth-warning-spreads-over-exact-bookmarks.md). **State:** open.

## How it showed

Past 2,000 unproven or suspect stretches in a group's life, exact moments and bookmarks between two of them are doubted too.

## Cause

The nearest two are joined with no look at bookmarks, and expired ones are never dropped.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
