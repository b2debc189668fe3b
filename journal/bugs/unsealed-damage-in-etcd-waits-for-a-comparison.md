# Damage in etcd that no seal covers waits for a comparison

**Found by** a model, by reading its own [fix](one-rotten-bit-in-etcd-moves-a-bookmark.md). **State:** fixed in part.

## How it showed

A member that has lost a row gives the key as absent, or an older value. It also judges each transaction by its own database, so it calls a commit made that the others have refused, or the reverse.
That lasted until the members were compared: about a second after a start, and up to ten minutes otherwise.

## Cause

A seal is part of a value. A row that a page has lost, or an erasure, leaves no value to check. `protocol` and `etcd/members` have no seal, since older programs read them.

## The fix

No answer counts until two members have given it.

| | How |
| --- | --- |
| A read | It goes to two members at once. If they differ, the one that is behind is asked again at the other's revision, and then a third decides |
| A commit | It also writes a random receipt. Two members must show that receipt at its revision, and for each transaction either a key that it put, or its expectations one revision earlier |
| A watch | It follows two members, and gives what both have sent. If one is late or differs, it opens a third |

| Option | Verdict |
| --- | --- |
| A sum over the set of rows | Reasoned. Every commit would have to expect the one key that holds it, and a reader of one row still could not check it |
| Compare a member before it serves | Reasoned. After a power cut there is nobody to compare with, and it misses damage under a running member |
| Check that a stopped member's revisions have no hole | Reasoned. Compaction leaves holes |
| Ask the second member at the first one's revision | Reasoned. A member that has lost its newest rows counts from before them, and both would agree on a stale value |
| **Two members for everything** | Built. It replaces three special cases: reading past a broken seal, the vote on a mark, and the vote before an old value is sealed |

The comparison every ten minutes stays, since it is what mends a member.

## A wrong guess

At first a commit had no receipt, and its expectations were judged again one revision before the answer's. The test's fourth commit was then called refused, though it had been made.
The damaged member had applied an earlier one that the others refused, so it counted one revision ahead, and "one before" was after the commit.

## Cost

Three nodes, three members and 20 idle groups, on one busy machine, in the development build. Old and new ran alternately, twice each.

| | Before | After |
| --- | --- | --- |
| Requests to etcd a second | 49 and 56 | 119 and 130 |
| `group create`, the median of 20 | 202 and 166 ms | 223 and 197 ms |
| A failover's reads and swap, the median | 60 and 36 ms | 58 and 99 ms |

The times include [the note of each row](etcd-override-is-unchecked-without-the-node.md#the-second-fix), and are noisy. A large estate has not been measured.

A client that reaches only one of several members now does without etcd. If its config names only one that is left, it learns the others from that one.

## Tests

`EtcdTest.ARowThatOneMemberHasLostIsStillReadListedAndWatched` and `EtcdTest.NoCommitHasTheOutcomeThatOnlyADamagedMemberCameTo`.

## Why no design could mend the rest

If just two members run and they differ, the call fails. What is left is the same unsealed damage on most members, or on the only one. A leader can cause that, by sending its damage in a snapshot to a member that joins before the next comparison.

Two members then lack a row that the third has. The same three databases result if the key was erased and compacted, and the third has lost the write of the page that dropped it.
etcd's files have nothing else that tells which it was, and the second history is one damaged disk, which must not stop the cluster. With one member, every copy is damaged.

## Checked by a model reader

**It fails, so the row stays.** The two histories are equal only in what Varve stores today. Damage to every copy excuses a loss, but this row is a wrong answer, and a refusal needs no sound copy.

| What is left | A design that mends it |
| --- | --- |
| A row is missing or old | Each commit also updates a sealed index of keys and their revisions, in shards, and an erasure is an entry there. A read fetches the shard too. The erased key and the lost row then differ on each member, even on the only one |
| A leader sends its damage to a member that joins | Compare the members just before a snapshot is taken, and the newcomer with another before it counts. That case begins with one damaged disk |

The table above rejects a sum over the rows for its contention, which is a price and no proof. Only a member that has lost a whole commit, index and all, looks like an older one, and the marks are for that.
