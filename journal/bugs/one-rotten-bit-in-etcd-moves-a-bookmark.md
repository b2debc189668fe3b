# One rotten bit in etcd moves a bookmark

**Found by** a model tester. **State:** open.

## How it showed

One bit rots in the database file of one of etcd's three members while the site is off. The member passes its trial and serves: etcd has no checksums there, `varve etcd` does not compare members, and Varve's values have none either. The nodes ask the first member, so a pinned bookmark names a later moment, and restores with exit 0 and no warning. The next commit copies it into the sound members and into the store, so wiping the damaged member does not mend it.

## Cause

By reading: only "etcd starts" is checked (`node/etcd/member.cc`); no comparison of members' hashes (`program.cc`); values have no checksum (`clients/etcd/table.h`).

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/one-rotten-bit-in-etcd-moves-a-bookmark.py` is expected to fail.
