# Collecting without waiting for shippers

## The problem

A dedup hit can land on a pack that is being deleted. The first sketch had the sweep wait until every shipper had seen the
condemned list or been fenced. That needs a list of live shippers, a timeout, and a way to fence a node that is merely slow.

## What we built

A commit is already a transaction in etcd, so it also expects the revision of the condemned list. A commit is then either before
the condemnation, where the second mark sees it, or checked against it. Nobody waits.

The list cannot be emptied after a sweep, since a cache or an index may offer a swept pack at any later time. So it only grows, as
a Roaring bitmap for each writer. Two other forms were reasoned about and dropped:

- *A list of live packs, replaced by each collection.* Marking says too much about bases, so a pack that was swept can be marked
  again later, and would become usable.
- *The list as an object in the bucket.* Losing that one object would stop all shipping.

A pack that the second mark rescues stays condemned. That costs some dedup, and removes a whole state.

Packs and timeline objects share one counter, so garbage is "drawn, and not marked". With listings 30 s late, `varve gc` still frees
what expired a second ago. The first version missed one case, which a system test showed: a pack that was hollowed, and died before
it was listed.

## Checks

`models/collection.pml` passes at three sizes (1.3 to 2.3 million states), and fails with each of eight planted bugs. The first soak,
of 13 minutes with 19 faults, restored 300 points exactly, and three commits were refused for a condemned pack and made again.

One simulator seed in 14,400 reported missing packs. Nothing was lost: a check had counted whole base frames as needed, and a
collection that followed the bytes swept them meanwhile. A missing base now counts as damage only if reading a piece fails.

## Expiry and clocks

Holding the retention clock to monotonic time is not enough by itself: after a jump of a year, history written since would be kept
for a year. A second reading of the cluster's clock runs beside it, and takes over once the group's longest retention has truly
passed.
