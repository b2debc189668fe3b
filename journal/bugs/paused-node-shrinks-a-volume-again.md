# A paused node shrinks a volume again

**Found by** a model reader, at `97512ea5`. **State:** open.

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

## A way to mend it

Save a deadline with the decision, and have the splitter refuse the order after it.

No fix has been tried, and no test has been written. Nothing was run.
