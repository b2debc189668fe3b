# A rollback did not wait for a comparison, and left foreign bytes

Two model testers found it, one playing an operator and one of the clients (as `rollback-before-a-due-comparison-keeps-foreign-bytes`). A splitter crashed, and a tool wrote its primary. The next start logged that it would compare
the two. `varve rollback` exited with 0 before that had ended, and the tool's blocks stayed. A comparison took 17 s for 4 GiB, so the window on a real volume is hours.

A rollback puts back only what history knows of. The fix of [rollback-keeps-foreign-bytes](rollback-keeps-foreign-bytes.md) refused a difference that had been found, but not one that the splitter had cause to look for.

| Option | Verdict |
| --- | --- |
| Finish the comparison before the promise is given | Chosen. The foreign bytes are then in the undo bookmark too |
| Refuse | The way on would be to wait for a comparison that yields, and that waits for the host's other volumes |
| Compare the whole primary with the target | The same reading, but it destroys the foreign bytes with no copy, and happens when nothing can be refused any more |
| Run a second comparison beside the first | Each may find the same difference, and the slower one would open a gap during the rollback |

The comparison that is under way keeps its progress. While a rollback waits, it neither yields nor takes turns. The weekly one is not waited for, nor are sectors that cannot be read, which the rollback may mend. A comparison that fails twice refuses
the rollback, and so does one that is still due after three passes, because a program keeps opening the primary. A comparison may outlast a promise's minute, so the command now rehearses first with `--no-undo-check` too, and says what it waits for. It does not where that option replaces an unfinished rollback: a test showed that the rehearsal then waits for that one to end.

The cost is real: after a crash, or a device's reboot, a rollback may first read the rest of the primary.

While here we saw that a comparison which was due again never began, as long as one sector could not be read. It now does.

`Rollback.FirstFinishesAComparisonThatHasACause` shows it.
