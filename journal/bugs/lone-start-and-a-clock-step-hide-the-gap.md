# A host that started alone dated its gap too late after a clock step

Found by a model tester of the core.

A `gap` host started alone, and acknowledged a flushed write. Before it reached the nodes again, their clocks stepped 30 s forward, or its machine was paused for 20 s. A time after the write then restored without it, in 4 of 4 runs.

The splitter dated its start by counting back from the log's present time. All that the log had gained on the host meanwhile made that too late, and the log took it as a vouch.

| Option | |
| --- | --- |
| Always begin the gap at the stop | It would refuse the moments in which the host was merely off |
| Count on from the last clean check instead | That is too late if the log's time has stood still |
| **Take the earlier of the two** | Built |

After a forward step while the host was off, the gap begins earlier than it need, by that step.

`Withheld.ALoneStartIsDatedNoLaterForAStepOfTheClocks` shows it.
