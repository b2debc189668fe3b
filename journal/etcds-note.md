# One witness of a log's end

## The problem

A moment must not change after it was called exact, even if every journal goes back. Four mechanisms shared that job, in 445 lines and three keys.

| | Kept | For |
| --- | --- | --- |
| `reached/NODE` | Positions, five times a second | Old disks |
| `served/ID`, `shipped/ID` | What a reader or the store was given, and a whole state for its gaps | Moments that were served |
| Numbered notes in the store, each twice | The same, while etcd was down | [One bug](bugs/point-served-without-etcd-changes-later.md), and then [its fix's](bugs/lost-served-note-hides-a-loss.md) |
| Every node's memory | Gaps that were not shipped | [Readers without a leader or etcd](bugs/leaderless-restore-ignores-an-unshipped-gap.md) |

The store can lose a note and memories end, so the last two made a moment look exact on evidence that did not last. By reading we also found that no note was fenced: a deposed leader could write one after its successor had looked.

## The rule

A moment is exact, and a record is shipped, only once etcd has noted it in an epoch that is still open.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A restore while etcd is down | Refuse; ask for a flag; give it as unproven | Unproven, with a warning that says why. An outage is when restores are wanted, and a flag would be added unread. Shipped moments stay exact |
| A key for each group, or for each node? | | For each node. At 2,000 groups, five notes a second for each would be 10,000 commits a second |
| No periodic note, only one on demand? | | Kept. It is the only evidence of a lost write whose host has lost it too |
| How is a note fenced? | Expect every placement in its transaction; mark the placement before a seal; check on both sides | Both sides. A transaction has at most 128 expectations, and a mark costs each failover a commit. The leader reads the placement after its note has landed. A successor that has not sealed the leader expects the note's revision in its swap. A leader rests between notes for as long as one took, so the swap gets its turn |
| Gaps for readers without a leader | The whole state; the new gaps | The oldest 16 that are not released. A state can have 20,000 gaps, and all of a node's notes share one value |
| A note across epochs | Leave it in the old leader's key; put the first note in the placement | The placement. The swap then hands it over atomically |

The node's compare-and-set on its own key gave a detector for free. A note that the process does not remember shows that it has gone back, even if every copy has.

## What it gives up

At first it gave up every node's memory too. With etcd and both copies down, a moment in a gap that was not shipped then restored with a warning, where a third node used to refuse it.
That was a mistake: memory cannot prove a moment exact, but it can prove one lost. [Leaders tell every node again](bugs/leaderless-restore-ignores-an-unshipped-gap.md#telling-every-node-again). The sizes below are from before that.

## Size and cost

| | Before | After |
| --- | --- | --- |
| The witnesses and their messages | 470 lines | 268 |
| Finding a log's end | 226 | 376 |
| All of `src/`, with the hash chain | | 41 fewer |

A commit of a catalogue waits for one more write and one more read of etcd, unless a note covers it already. One write serves all of a node's groups. A failover reads one key fewer.
A restore of an unshipped moment waits 2 s for etcd before it goes on without. None of this was timed.
