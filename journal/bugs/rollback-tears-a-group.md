# A rollback succeeded with half of its group

The first check by model testers found two ways. A volume had been retired and protected again under its name, and `rollback` took only the other one back. Or the log lost the decision before a
slow host had heard it, and that host answered "done". Both exited with 0.

## The causes

The command matched volumes by id, and only logged a warning about the rest. And a splitter took "the log has no part for me" for "my part has ended".

## The options

| | Why not, or why |
| --- | --- |
| Roll the new volume back to its namesake's bytes | A host may read only its own volume's history, and the namesake may have been another's |
| **Refuse beforehand, and name `restore --onto`. Ask about retired volumes** | Built. The JSON lists what was added and retired since |
| Log each part's result | The log is what was lost |
| **The note keeps the token of the rollback that its primary has finished, and only that answers the command** | Built. It outlasts a restart, and any loss in the cluster |

What the group then looks like is [another bug](skipped-rollback-leaves-a-torn-group-protected.md). A script now needs `--yes` where a volume of the point has been retired.

`Rollback.IsRefusedIfAVolumeOfThePointHasBeenAddedAgain` and `Rollback.FailsAndLeavesNoPointIfTheLogLosesItBeforeOneHostHasHeard` show it.
