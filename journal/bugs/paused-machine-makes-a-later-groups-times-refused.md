# One paused machine made a later group's times refused

Found by a model tester of the core.

A node's machine was paused for 4 s. The others' clocks corrected its time, and it remembered that as a step of the whole cluster. It told each group that it later led first, so a restart within a day refused all their times.

The correction is now [a standstill](paused-machine-mislabels-history.md), which is no step. `Log.AMachineThatWasPausedTellsNoLaterGroupOfAStep` shows it. It costs nothing more.
