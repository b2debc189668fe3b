# A rebuilt pack hides the other bucket's fuller one

**Found by** a model tester, who tried [the fix for a pack that comes back](pack-that-comes-back-does-not-serve-its-text.md). **State:** fixed in part.

## How it showed

A pack of gzip data was lost, and a check rebuilt it from the journals, without its folds' text. A later pack copied that text, and the journals could not give that one.

1. The mirror had the first version, and restored the pinned bookmark. But `check --read-data --heal-from` exited with 6, and the first bucket stayed spoiled. Before the rebuild, it heals. The known issues advise a mirror for just this fault.
2. A mirror that first copied the pack while it was away got the rebuilt version. The first one came back, and `check --read-data` passed. That mirror still exited with 6 each time, blamed the first bucket, and never got a point of the group. It advises `--accept-loss`.

## Cause

1. The check blames the later pack, which is sound. `heal_from()` in `node/mirror/heal.cc` puts back only the packs that are blamed, and not the earlier versions of their bases.
2. `Copier::provide_pack()` in `node/mirror/copier.cc` is content with any version that the mirror has. It refills one only after an adoption, or when points return.

## Fix

[The bucket now says](adopter-deletes-a-kept-version-of-a-pack.md) which packs were rebuilt without text. For those, `--heal-from` and a mirror copy every earlier version that the other bucket has.

## What is left

By reading: a mirror follows the bases of only one version. If the fuller one was hollowed, and copies from a pack that nothing else needs, the mirror lacks that pack, and still stops.

## Test

[The case](../../tests/known_issues/fixed/rebuilt-pack-hides-the-mirrors-fuller-one.py), which shows the second under `LATE=1`.
