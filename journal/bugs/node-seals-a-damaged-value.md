# A node seals a damaged value, and stores it on the sound members

**Found by** a model tester. **State:** fixed. **Kind:** hang. History is intact in the bucket.

## The promise

"A rotten value in etcd is never used, and its member is mended."

## How it showed

Two neighbouring bytes rot under one running member of three: the last of a seal's magic and the first of its sum. A node restarts before the next comparison. After that member has been wiped, `restore` and `wait --shipped` of the group still exit with 6, "malformed data", and a new write does not reach the bucket. In the run that asked, `status` called the group `protected`.
It showed in three runs of three on a group's bookmarks, and in one of one on its `groups/` entry, where `status` fails too. With both bytes in the sum, nothing shows.

## Cause

`check_seal` (src/clients/etcd/seal.cc:26-32) says `kAbsent` if the magic is damaged together with any other byte of the value. So no other member is asked, and by reading `check_row` passes it at a start.
`Etcd::seal_old_values` (etcd.cc) runs ten seconds after every start of a node, even in a cluster that never ran 0.4.0. It reads from one member, and commits what has no seal, so the garbage gets a sound one on all members.

## Fix

A value is sealed only once two members have given it alike. And one that begins with the first half of the magic counts as broken, so it is read from another member.

Taking every bare value for a broken one after the sealing has ended was not built. Some values stay bare for as long as an old member of etcd runs, and a wrong note would shut etcd off.
So damage that takes the start of the magic and more still passes for an old value, [until the members are compared](unsealed-damage-in-etcd-waits-for-a-comparison.md).

## Tests

[The case](../../tests/known_issues/fixed/node-seals-a-damaged-value.py), and `EtcdTest.AValueThatHasLostItsSealOnOneMemberIsNotSealedAgain`.
