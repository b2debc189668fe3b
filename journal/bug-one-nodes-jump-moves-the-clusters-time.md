# One node's jump moves the cluster's time

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [a paused machine](bug-paused-machine-mislabels-history.md).

## How it shows

One node of three is down, and both clocks of a follower jump 10 s ahead, as a virtual machine's can. The leader, whose clocks are right, logs that they "have stood still for 10.0s", and labels each write 10 s late from then on. Times in the first 10 s exit with 5. Each later time exits with 0, and lacks the last 10 s of saved writes.

It is enough that the third node is paused for 3 s. After a jump of an hour the leader then follows and steps back, and every time of the next hour is refused.

## Cause

`ClusterClock::make_up_for_standstill` takes the word of one node if no other answers. The survey then counts the silent node for the new offset, so that stays.

## Options

- Ask the store's clock. It gains too in a standstill, and does not in another node's jump. It may be down or wrong.
- Require most nodes. A pause while one node is down would then mislabel writes again.

Nothing has been tried yet.

## Test

No test yet. It needs a process whose monotonic clock moves, and the lab's `clock-step.so` moves only the wall clock. The tester saw it in 2 of 2 runs with a library that moves both, and not when only the wall clock moved.
