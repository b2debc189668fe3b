# One rotten bit in etcd moves a bookmark

**Found by** a model tester. **State:** fixed, but for [damage that no seal covers](unsealed-damage-in-etcd-waits-for-a-comparison.md).

## How it showed

One bit rots in the database file of one of etcd's three members while the site is off. The member passes its trial and serves: etcd has no checksums there, `varve etcd` does not compare members, and Varve's values have none either. The nodes ask the first member, so a pinned bookmark names a later moment, and restores with exit 0 and no warning. The next commit copies it into the sound members and into the store, so wiping the damaged member does not mend it.

## Cause

By reading: only "etcd starts" is checked (`node/etcd/member.cc`); no comparison of members' hashes (`program.cc`); values have no checksum (`clients/etcd/table.h`).

## Fix

Each value has a checksum, and a node reads past a member that breaks one. A member checks its database before it starts, and compares itself with the others while it runs. One that is wrong is wiped and joins anew.
[The design's entry](../etcd-damage.md) has the options, and what is left.

## Tests

`tests/known_issues/fixed/one-rotten-bit-in-etcd-moves-a-bookmark.py`, `test_a_member_with_a_rotten_key_joins_as_a_new_one`, `test_a_member_that_differs_where_there_is_no_seal_stops_and_is_mended`,
`EtcdTest.AValueThatRotsUnderARunningMemberIsReadFromAnother` and `EtcdTest.AStoppedMembersDatabaseIsCheckedWhateverItHolds`, which also fuzzes the reader of the database.
