# A volume that is moved back can be written alone, in exact moments

**Found by** a model tester, whose random moves and cuts of two hosts first showed it. **State:** fixed.

## How it showed

A `gap` group's splitter on `a` stops. Its volume is moved to `b`, and later back to `a` while `b` runs. `a` starts while it cannot reach the cluster, and acknowledges writes alone.
Those moments, and `latest`, restore with exit 0 and no warning, without the writes. They still restore once `a` is back and its disk has become `latest`. A warning then says that they have "every acknowledged write".

## Cause

The note on `a` keeps its leave to start alone, since that splitter never heard of the first move. The second move has `b` give up its own leave, so the log then waits for nobody (`assign` in `stored/format/group_state.cc`).
When `a` attaches, `Lineage::begin_anew` forgets that it started alone, as a disk of another lineage, so the gap begins only then.

## Fix

The log keeps the hosts that lost a volume while they could write alone, in its `old_leaves`, until they attach again. A move to such a host holds later moments for that host's word, as its stop had.

Holding after every move would need no stored field. But a move is how an operator ends the wait for a dead host, and it would then begin another.

## Test

`LateRecords.AVolumeThatMovesBackWaitsForAHostThatLeftWithLeaveToWriteAlone`, and [the case](../../tests/known_issues/fixed/volume-moved-back-starts-alone-unseen.py).
