# Starting over discards unshipped writes

**Found by** a model tester, in the manual, which admitted it. **State:** fixed.

## How it showed

The bucket is emptied while saved writes wait in the journals. `adopt` starts over, and throws those away, though a standby has all that came before them. Here the journals even have every byte of some moment.

## Cause

Those writes lie on history that is gone, so `adopt` drops them. It does so even if a standby has that history, or the writes cover the volume.

## Fix

We had taken those moments for unreadable. But until the start over, `varve restore` gives one whose bytes the nodes all have: the first case's bookmark restored, and was verified. So there is a way to save it, and a refusal makes sense.
`adopt` now refuses, before anything changes, while a pinned or hand-made bookmark lies among unshipped writes. It names each. The operator restores and deletes it, or gives `--accept-loss`.

It does not try the restore itself, which could read every volume. So it also names a bookmark that needs lost history.

## What is left

Moments that no such bookmark names are given up, as the command's question says. Two ways to keep them were thought through.

Shipping the tail onto an empty base would give an exact moment only once the tail has covered every byte of every volume. The case's volume of 1 MiB is such a one, and hardly any real one is. For the others, nothing could read those moments without a standby's disk as their base, and history has no such kind of base.

Refusing while any write is unshipped would refuse always, since hosts go on writing.

The fix is such a command: one that applies the journals' tail to a standby's disks before the start over.

## The rest

A start over now stores the unshipped writes as [strays](../strays.md) before it replaces the catalogue, and `varve rescue` gives them as a layer for a standby's disk. That delays it by one upload of the backlog.

## Test

`StartOver.WaitsUntilABookmarkOfUnshippedWritesIsRestoredOrGivenUp`, `StartOver.KeepsTheUnshippedWritesForARescue`, and the cases `start-over-discards-a-bookmark-that-restores` and `start-over-discards-unshipped-writes`. The last now asks for the rescued bytes.
