# After a restart of the nodes, a roll forward went over another program's write

The simulator found it, in one seed of 10,000, once a model had made its judge demand that such a write is kept. It is what [an earlier fix](roll-forward-over-a-direct-write.md) had left.

## How it showed

A host was killed, all nodes lost power and came back, and another program wrote the primary. The next start put the log's bytes over that write, with no gap, though the store answered.

## Cause

The start looks for a page's versions by halving a range of positions. A recovery of the log skips many positions, and reading one of those is refused. The search took that for "history has not every version", and passed the page.
We first blamed its time limit, which explains other seeds. Printing each exception of the run showed the refusal.

## Options

| | Why not, or why |
| --- | --- |
| Take the refusal for "no write here" | A version that is missed makes a power cut look like another's work, and saved writes would be lost |
| Ask the node where its log jumps | A new call, for the store's history as well |
| **Halve at the nearest position that exists** | Built. Any position will do, since both parts are searched. If none is found, the page is passed as before |

The first half's changes come with the position, so a log without jumps takes no more reads than before. Each jump costs some dozens of refused ones, within the same 8 s.

`ForeignBytes.AreFoundAfterTheNodesHaveRestarted` shows it. Its sibling shows that a power cut across such jumps raises no false alarm.
