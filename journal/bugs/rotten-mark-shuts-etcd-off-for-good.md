# One rotten bit in a node's mark shuts etcd off for good

**Found by** a model tester. **State:** fixed. **Kind:** hang.

## The promise

"A rotten value in etcd is never used, and its member is mended." A member may return on a damaged disk.

## How it showed

One bit rots in the row of a node's mark, in one member of three. Every node then logs that etcd has forgotten changes, though nothing was forgotten. Wiping that member does not help. After a restart of the nodes no write is saved, and the only way on is that for losing etcd, with a gap.

| The bit | Runs that showed it |
| --- | --- |
| In the row's revision, under a running member | 2 of 2 |
| In the key's name, while the site is off. The member passes its check, and is outvoted too late | 3 of 5 |
| None | 0 of 2 |

## Cause

`NodeEtcdClient::judge` (src/node/etcd/node_client.cc:100-106) reads the mark from one member, and on that word stores `etcd/went-back` through Raft, so on the sound members too. A mark is empty and has no seal, and no seal covers a revision. `check_row` (database.cc:44) therefore passes a mark whose key has rotted.
So the short wrong answers of [unsealed damage](unsealed-damage-in-etcd-waits-for-a-comparison.md) become permanent.

## Fix

A mark counts as forgotten only once two members have said so, each asked by itself. If another has it, the node goes on with that member. If nobody else answers, the node does without etcd for now, and tells nobody.

[Another node's mark](etcd-override-is-unchecked-without-the-node.md) is likewise noted only once two members have shown it. A rotten name or revision would otherwise seem forgotten later, on every member.

We chose two, and not a majority: at its start a node may still list members that were removed, so a majority of its list might never answer.

## Tests

The cases for [a revision](../../tests/known_issues/fixed/rotten-mark-shuts-etcd-off-for-good.py) and for [a name](../../tests/known_issues/fixed/rotten-mark-shuts-etcd-off-for-good-while-off.py), and `EtcdTest.AChangeIsForgottenOnlyIfTwoMembersLackIt`. [Every read](unsealed-damage-in-etcd-waits-for-a-comparison.md) now takes two members, so marks need no vote of their own.
