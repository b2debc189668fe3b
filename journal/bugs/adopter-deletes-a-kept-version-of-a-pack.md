# An adopter deletes a kept version of a pack

**Found by** a model tester, who tried [the fix for a pack that comes back](pack-that-comes-back-does-not-serve-its-text.md). **State:** fixed.

## How it showed

A pack of gzip data was away during a check, which rebuilt it from the journals. A later pack copied its text, and the journals could not give that one. The first version came back, `check --read-data` passed, and a pinned bookmark restored from the store alone.
Then the site was lost. The adopter's first collection deleted the first version, with no warning, and the bookmark exited with 6 for good. That breaks "collection spares what is needed".

## Cause

`keep_earlier_versions()` in `node/collect/versions.cc` notes only in etcd that a pack's earlier versions are needed. So after an adoption, or the loss of etcd, `Stocktake::find_superseded()` takes the first version for one that a hollowing left behind.
By reading, the hold for such a version while it is away, and for its bases, goes too.

## Fix

The pack's note under `hollowed/`, which was always empty, now says so too. It is stored before the rebuilt version. An adopter lists the notes, a collection reads one before it deletes a lower version, and a mirror copies it.

| Option | |
| --- | --- |
| A flag in the rebuilt version | It would travel best, but changes the format of packs, and each hollowing would have to carry it |
| Compare the two versions' folds before deleting | It does not keep the bases of a version that is still away |
| A new kind of object | Locks, mirrors and `--as-of` would each have to learn it |
| **The note** | Built. A hollowing can store an empty one on top, so each collection looks at these few, and stores them again |

It costs an adoption one listing of the notes, and a mirror up to three more reads for each hollowed pack that it meets.

## Tests

[The case](../../tests/known_issues/fixed/adopter-deletes-a-kept-version-of-a-pack.py), and `Rebuild.AnAdopterKeepsTheBasesOfAVersionThatMayComeBackAndThenThatVersion`.
