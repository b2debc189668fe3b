# Groups in a file

## The problem

A model tester, acting as the administrator of 400 hosts, could keep nothing in version control: a second `group create` fails, and `group set` changes only what it names.

## Choices

| Question | Chosen | Why not the other |
| --- | --- | --- |
| A setting that is left out | Its default | If it stayed as it is, one file would give two clusters different estates. The price is that deleting a line can shorten retention, which is asked about like any other loss |
| A group that is left out | Named, and left alone | An empty or wrong file with `--yes` would delete all history |
| `[[group]]` or `[group.NAME]` | The first | Names may have dots, and `[group.orders.eu]` is a table inside a table. Recovery plans use the first too |
| One request for the whole file | No: the requests of `group create` and `group set` | They already refuse to overwrite someone else's change, and are audited. etcd takes 128 operations in a transaction, so no design is atomic for 2,000 groups |
| A node's copy of the groups while etcd is down | Refused | A node that has just started would export an empty estate |

Commands end each other's warrants when their subjects share one of 256 slots. With 64 groups in flight, about one in five would share a slot with another. So groups of one slot go in turn under one warrant. That also makes 512 commits for warrants, where there were 4,000.

## Time

2,000 groups, on a lab on a shared machine of 32 cores, one run each. The targets were 10 s, and 2 s for the second time.

| | Create | Again | Shorten all |
| --- | --- | --- | --- |
| Six nodes, 16 warrants at once | 14.3 s | 0.13 s | 6.9 s |
| Six nodes, 64 | 7.1 s | 0.14 s | 5.5 s |
| Twelve nodes, 64, all cores busy | 9.1 s | 0.11 s | 11.6 s |

We feared that 64 placements at once would crowd one node. The fullest of twelve had 1.04 times the mean. Shortening is slower since it first asks every group what it would lose.
The audit log stored one entry in each commit, and a request waits for its entry. It now stores up to 100. All three runs had that, so its gain alone is not known.
