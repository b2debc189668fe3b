# A full copy erased what a comparison would have found

A model that reviewed the code found it by reading. An outside write that left no trace marks points as suspect when a comparison finds it. A full copy that came first took it into history, and marked none.

| | Why not, or why |
| --- | --- |
| Call all points since the last comparison suspect at every full copy | Each failback or new disk would put a warning on a week of sound points, with no reason for doubt |
| Compare before each full copy | After a restore or a loss the primary differs anyway, so a difference proves nothing |
| **Do so if a comparison was pending for a cause** | Built: an unproven start, changed metadata, or another program's open |

With no such cause no evidence is left, as when the application overwrites those bytes first. The lapse has one more field.

`Proof.ACopyThatForestallsAComparisonLeavesItsPointsSuspect` shows it.
