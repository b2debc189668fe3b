# Retention thins a silent volume's last exact moment

**Found by** the simulator: seed 6230 of `7a430f0c`. **State:** fixed.

## How it showed

`latest` fell back from 8.39 s to a bookmark at 5.12 s, and lacked saved writes. The group kept every write for 2 s.

## Cause

A splitter's volumes go alone together, so its silence begins at the latest of their promises: 8.39 s for one volume, and 8.30 s for the other. Retention kept 8.39 s, and thinned 8.30 s.

The host then came back with a new state directory, and attached only the first volume. The second now had a silence of its own, from 8.30 s. That moment was gone, and so was everything back to the bookmark.

A print of the doubtful stretches in each plan of retention showed the start moving back. Our first guess, that `give-up` had moved it, was wrong.

## Fix

Retention keeps the newest point at each volume's own promise. That costs at most one point for each volume of a silent host.

## Test

`Retention.ASilentSplittersLastExactMomentStaysThoughOneOfItsVolumesPassesToAnother` fails without it.
