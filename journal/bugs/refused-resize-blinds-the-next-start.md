# A refused resize turned off the checks of the next start

Found by a model tester of the clients.

A resize was refused inside a gap. Much later the splitter crashed, and the primary was repaired directly. The start rolled older bytes over all 256 repaired pages, in 2 of 2 runs.

The note names a resize before it begins, and a start that finds one trusts neither pages nor times. Only success took it out again.

Now every end of a resize takes stock and clears it, unless the volume has failed, when the next start must finish it. It is cleared in memory first, so a later checkpoint saves that if this save fails. The wait for a gap to close
also comes before the note names it, so that a crash in those two minutes loses no check. It costs nothing.

`Resize.ThatFailsLeavesTheNextStartItsChecks` shows it.
