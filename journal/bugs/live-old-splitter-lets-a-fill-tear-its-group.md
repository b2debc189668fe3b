# A fill tears its group if one volume's old splitter still runs

Found by a model tester. 0.4.0 has it too: the fix of `recovery-by-fill-leaves-torn-points` does not cover it.

## How it showed

A group's two volumes had a splitter each. The operator stopped one, forgot the other, which was idle, and ran one `protect --from g@good --fill` with both volumes.
`data` was filled and served. `wal` was refused: "another splitter is serving it: stop that one first".
`varve wait g --filled --protected` then exited with 0. `latest` had `data` from the bookmark and `wal` from the old present, with exit 0 and no warning. That point stayed exact after the fill was completed.

## Cause

The first attachment puts `wal` in `awaited_disks`, with `named_with` set. But `GroupState::apply` (`src/stored/format/group_state.cc`, the call of `stop_awaiting`) ends the wait at any record of that volume but a detachment.
So the heartbeat of a session from before the change counts as the operator's choice to go on with that disk.

## Fix

A volume that the new splitter named, and that was written after the point, is awaited until it has attached again. The first version let any record end the wait, for fear of a gap that nothing would close. But starting the new splitter without that volume does.

## Test and cost

`OriginChange.TheOldSplitterOfAVolumeThatWasNamedEndsNoWait`.
