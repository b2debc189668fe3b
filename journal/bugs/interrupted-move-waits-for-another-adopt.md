# An interrupted move waited for another `adopt`

Found by a model, by reading its own [fix](interrupted-move-leaves-new-points-spoiled.md).

## How it showed

If a move to a mirror was interrupted, new points stayed spoiled until `adopt` was run again.

## Cause

No node ended a move by itself.

## Fix

Each node looks for the mark of a move once a minute. One that has seen it twice takes a turn, and does the rest. The operator's consent was given before the mark was written.

## Test and cost

`Mirror.TheNodesEndAMoveThatWasCutShortByThemselves`. One read of etcd a minute from each node.
