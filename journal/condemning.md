# Collecting without waiting for shippers

## The problem

A dedup hit can land on a pack that is being deleted. The first sketch had the sweep wait until every shipper had seen the
condemned list or been fenced. That needs a list of live shippers, a timeout, and a way to fence a node that is merely slow.

## What we built

A commit is already a transaction in etcd, so it also expects the revision of the condemned list. A commit is then either before
the condemnation, where the second mark sees it, or checked against it. Nobody waits.

The list cannot be emptied after a sweep, since a cache or an index may offer a swept pack at any later time. It is a Roaring
bitmap for each writer. Two other forms were reasoned about and dropped:

- *A list of live packs, replaced by each collection.* Marking says too much about bases, so a pack that was swept can be marked
  again later, and would become usable.
- *The list as an object in the bucket.* Losing that one object would stop all shipping.

A pack that the second mark rescues stays condemned. That costs some dedup, and removes a whole state.

Packs and timeline objects share one counter, so garbage is "drawn, and not marked". With listings 30 s late, `varve gc` still frees
what expired a second ago. The first version missed one case, which a system test showed: a pack that was hollowed, and died before
it was listed.

## Forgetting writers

At first each writer kept its key for good: one for every start of a node, and up to 128 KiB for each million objects, all read again
by every node at each change. A key cannot simply go once its objects have: a node that was paused for a month may still offer one.

| | |
| --- | --- |
| Shrink a spent writer's key to a tombstone | Small, but still one for each start. |
| Number the writers, and keep a floor below which all is condemned | One pinned bookmark holds the floor for good, or its packs are lost to dedup. |
| Drop a key once every node has restarted or confirmed | Waits for paused nodes, which is what the design set out to avoid. |
| **A writer has to be enrolled, and one without a key is condemned whole** | Built. Deleting a key only condemns more, so it is safe at any moment, and choosing which is a matter of economy. |

The first three were only reasoned about. What must never happen is that a key comes back, and the model has a planted bug for each
way: enrolling an id twice, and a late condemnation that writes the key. The second needs two collectors and two commits; at one
commit the model missed it. In the simulator a random writer is retired about every 15 s, and a commit that ignores that is caught
by seed 485. The price is one commit to etcd at each start, after which every node reads the list again (once a second at most), and no dedup against a peer for the first second after it starts.

A node whose live writer was retired first reduced and uploaded the same window eleven times, until its timer enrolled another. A refused
commit now enrols at once.

## Found by reading it again

- A thinning read the policy, and committed without expecting it. So points could go after `group set` had said that they would stay.
  With a slow store in between, the cut-off could even be later than the change.
- Two listed versions of a pack made the lower one garbage. That trusted a listing, and would have deleted a version that an operator
  had put back because the higher one was damaged. The higher one is now read first.

## Checks

`models/collection.pml` passes at three sizes (7 to 13 million states), and fails with each of eleven planted bugs. The first soak,
of 13 minutes with 19 faults, restored 300 points exactly, and three commits were refused for a condemned pack and made again.

One simulator seed in 14,400 reported missing packs. Nothing was lost: a check had counted whole base frames as needed, and a
collection that followed the bytes swept them meanwhile. A missing base now counts as damage only if reading a piece fails.

## Expiry and clocks

Holding the retention clock to monotonic time is not enough by itself: after a jump of a year, history written since would be kept
for a year. A second reading of the cluster's clock runs beside it, and takes over once the group's longest retention has truly
passed.
