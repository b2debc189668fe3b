# A move during a check voided history

Found by a model tester.

## How it showed

A volume was moved with its device and state directory while it was checked. All moments since the start became a gap.

## Cause

The grant to read the point named the first host, and the check took the refusal for a verdict.

## Fix

A refusal only delays a check. A grant also holds for the host that now has the volume which it was made for. Leaving the host out of the grant would have been less code, but a copy of a note would then let any host read the point.

## Test and cost

`Check.ItGoesOnOnTheHostThatItsVolumeIsMovedTo`. After a move, each read of the origin asks the log's leader once.
