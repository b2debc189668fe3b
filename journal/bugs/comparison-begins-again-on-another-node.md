# A comparison began again whenever its host asked another node

**Found by** CI. **State:** fixed.

## The problem

After a crash, a volume's moments are refused until its primary has been compared with its history. CI failed because 4 MiB took over 120 s.
An earlier run had shown 78 s, and we had [mended six things by reading](held-back-latest-shows-protected.md#why-it-was-slow) without reproducing it.

This time we reproduced it first: the promise checker's nine volumes and load, for 100 s, and then a kill of every node and host.
Under AddressSanitizer, at a load of 60 on 32 cores, the first crash took 85 s. After the second, six volumes had not ended in 300 s.

## Wrong guesses

| Guess | What showed that it was wrong |
| --- | --- |
| The sums of overwritten ranges have many positions, or overlap, so that each takes a pass | Each file had two positions, and no overlap |
| The compute threads starve in the idle class | They did wait four times as long as they ran. But that explains seconds, and no pass took over 5 s |
| Comparisons share the store's 32 background requests with `gc` | As urgent reads they took 29 s, between runs of 26 and 43 s without |

## The cause

A log line at the end of each pass showed the same pass three or four times, on different nodes. Only one node knows of a pass, and its
steps were sent with `call_any()`, which asks the node that the client last heard from. Any other call of that splitter can change that:
a failure, or a search for a leader, which a splitter makes every 2 s to hear of new nodes. The next step then went to a node that knew nothing, and the pass began again.

So this was not slowness. The longer a pass, the less likely it was to end, and a large volume on a host with several groups might never
have been compared. Rollbacks and the checks of `--from` use the same passes. `await_job()` had the same fault, and would have begun `gc`
or `check` again on a second node.

## The rule

Work that one node holds stays with that node until it fails: `call_same()`.

| Option | Why not |
| --- | --- |
| A search no longer changes the preferred node | A failure of any other call still does, and a search is how a client leaves a dead node without waiting for it |
| A pass that any node can go on with | Its order is that of the packs, in a sorted scratch file |

`Comparison.APassStaysWithItsNodeWhileOtherCallsChangeTheirs` tests it.

## Measured

The same estate with the `dev` preset, at a load of 63 to 97. The time runs from the restart until every group is protected, for three crashes in a row.

| | Seconds | Requests to the store meanwhile |
| --- | --- | --- |
| Before | 26, 29, 43 | 6,700, 9,000, 15,500 |
| After | 10, 12, 13 | 3,600, 4,300, 5,800 |

Each of a comparison's five passes still opens its moment, which takes about 0.8 s of round trips to the store.
