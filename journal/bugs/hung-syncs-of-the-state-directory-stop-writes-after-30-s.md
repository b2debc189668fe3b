# Hung syncs of the state directory stopped writes after 30 s

Found by a model's design review, and shown by a model tester.

## How it showed

Writes went on for 37 to 39 s and then stopped, despite `--max-stall 1s`.

## Cause

A splitter saves a note that is over 30 s old before it writes the primary. It went on if that save failed, but waited without limit if it hung.

## Fix

`Ledger::try_to_save` returns once the save that is under way has taken a second, so a hang counts as a failure does. The note's age proves one thing: that a much later modification time is someone else's.
That rule already takes the later of the note's time and of when the log last heard the splitter, and the log has each of these writes. So it proves as much as before, and costs nothing.

## Test

`HungState.WritesGoOnWhileSyncsHangAndAKillLosesNone`, which also kills the splitter after two minutes and expects no gap.
