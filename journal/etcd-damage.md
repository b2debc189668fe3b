# Finding damage in a member of etcd

etcd has checksums in its log, and none in its database. [One rotten bit](bugs/one-rotten-bit-in-etcd-moves-a-bookmark.md) was served, and the next commit copied it to the sound members.

## Options

| Option | Verdict |
| --- | --- |
| etcd's own checks for corruption | Reasoned. The one at the start skips members that it cannot reach or that are at another revision. The periodic one raises an alarm that stops every member |
| Compare the members in the trial | Reasoned. After a power cut there is nobody to compare with |
| Read everything from two members | Reasoned. Twice the load, and no read while one of two is slow. [Built later](bugs/unsealed-damage-in-etcd-waits-for-a-comparison.md) |
| A checksum under a second key | Reasoned. Older programs could read on, but every transaction, listing and watch doubles |
| A checksum after the value, or as a tag | 0.4.0's parser refuses both, so they are no gentler than one in front |
| A seal on each value, over its key too | Built. It is the only one that stops rot under a running member before it is used |
| Read the database before the member starts | Built. A rotten key makes a value look absent, and no reader sees that seal. It needs no quorum |
| Compare the running members | Built, for what has no seal: a page that has lost a row, an erasure, and a few keys. It runs after each start and every ten minutes |

The comparison lists the keys at one revision. etcd's own hash depends on how far each member has compacted, and a false alarm would wipe a disk.
Only a majority can outvote a member, and one with a broken seal has no vote, since a leader passes its rot on in a snapshot.

## The upgrade

0.4.0 cannot read a seal, and an upgrade can be cancelled. So a node seals only once it has read that the cluster is switched. Ten seconds later it writes each value without a seal once more, if that has not changed meanwhile.
That moves revisions, which their users take for another node's change. Empty values are left, since a warrant is nothing but its revision.
`protocol` stays bare, so that an old node can say why it ends, and so does `etcd/members`, which old members read. The credentials [wait for the members](bugs/upgraded-cluster-admits-a-revoked-node-to-etcd.md).

## A wrong guess

The first test of rot under a running member never saw any. We blamed bbolt for copying a tiny bucket, but a large value changed nothing. The member answers from memory until later changes have reached its file.

## What that left

Damage that no seal covers is served until the comparison: about a second after a start, and up to ten minutes if it comes while the member runs. With fewer than a majority of sound members running, it is not found.

## Cost

12 bytes for each value. A member reads its live pages at each start, and lists itself and one other every ten minutes.
