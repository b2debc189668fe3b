# A clock correction in a cut made the gap for an outside write too short

Found by a model tester of the core.

A host was cut off. The nodes' clocks stepped back, so the log's time stood still. Another program wrote the primary, and a bookmark was made. The gap began only when the cut healed, and the bookmark lacked all 256 changed blocks, in 2 of 2 runs.

The splitter dates such a write by counting on from the last time that it heard. It allows for a standstill that it has seen, but sees none in a cut. So its date lay in the log's future.

| Option | |
| --- | --- |
| Begin at the host's silence if the date is later than the log's time | The log may have passed that date again by the healing |
| Always begin at the silence | It would refuse right moments after every cut |
| **The splitter says that it has counted on, and the log begins no later than a step back since the silence** | Built. Only the log knows of the step |

The lapse has one more field, so older records do what they did. Moments between the step and the write are refused too.

`Proof.AWriteInACutIsInAGapThoughTheLogsTimeHasStoodStill` shows it.
