# A paused node shrinks a volume again

**Found by** a model reader, at `97512ea5`. **State:** fixed.

## How it would show

1. A shrink's node has saved its decision, and is paused before its order is out.
2. Another node takes the job over, and shrinks the volume. The job succeeds.
3. The volume is grown again, and written. Its client then leaves.
4. The first node wakes, and sends its order. The volume is cut, with no question and no read-back.

Earlier points keep what was cut off, unless the store has lost it. The same order can also land after the second node has failed the job with "nothing was changed".

## Cause

The order (`src/node/control/volume_operations.cc:218`) has only a size: no deadline, token, or size to start from. `Volume::resize()` (`src/host/splitter/volume.cc:156`) asks only that there is no client.
The woken node learns of the takeover from its next save, which takes two calls to etcd, and its order does not wait for that. A rollback's request is fenced by its deadline and by the rollback that it follows.
This breaks the third invariant in [the design](../../docs/design/control.md#invariants).

## Fix

A deadline was the first idea. But a volume can be shrunk, grown and written within any deadline, and a node that takes over would have had to wait it out before it could say "nothing was changed".

A token needs no clock, and nothing stored. Each attempt draws one, and sends it with the comparisons that it asks for anyway. The splitter remembers the last, forgets it at any resize, and cuts only for an order that has it. So a takeover's first comparison voids the earlier attempt's order.
A splitter that has restarted has no token, and the job then compares and decides again. A woken node that tries so fails at the save.

Growing had the same fault: a late order to grow to 2 GB cut a volume that had grown to 3. Its order now has a token that no comparison had. An order without one, as 0.5.0's command gives, is taken as before.

## Test

`Job.TheOrderOfAShrinkThatWasTakenOverCutsNothing` gives the paused node's orders itself.
