# An outside write during a long cut got its gap too late

A model tester found it. A host may take back only the minute before the log last heard it. But a record that had waited through the cut arrived just ahead of the lapse, so that minute ended at the healing.

The state now remembers a splitter's last silence of over 15 s, and a lapse within a minute of it counts from before it. Letting each record say when it was made would have let a host that stays green take back any stretch. This way it can take back only its own silence, as before.
The state has two more times for each volume, and the lapse one flag, so that old records keep their meaning.

`Proof.AWriteDuringALongCutIsAGapFromThatWrite` shows it.
