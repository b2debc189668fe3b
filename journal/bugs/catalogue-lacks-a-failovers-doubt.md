# A catalogue that is committed after a failover lacks its doubt

**Found by** the simulator, in seed 1484 at `b48ea5ed`. **State:** fixed.

## How it showed

A host was dead, and a failover beside a silent copy left the last second before it in doubt. The store alone gave a moment of that second as exact, and `latest` was later held back to before it.

## Cause

The doubt reaches back to etcd's last note, and lies in the new epoch's snapshot. A window that ended before that snapshot was committed afterwards. `add_later_verdicts` gave its catalogue the log's final verdicts, but no doubt that was still open.

## Fix

Such a catalogue lists those moments as unproven. The snapshot replaces that when it is shipped.

That alone left the seed failing: the verdicts were added before the commit had waited for etcd's note, and the failover fell into that wait. They are now added after it.

## Test

`LateRecords.ACatalogueThatIsCommittedAfterAFailoverHasItsDoubt`.
