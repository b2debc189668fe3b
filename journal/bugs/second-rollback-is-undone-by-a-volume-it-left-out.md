# A volume declared again a rollback that a later one had replaced

A model tester of the fixes found it. An unfinished rollback of two volumes gave way to one that left the first out. That volume saw another token in the log, took its own decision for [lost](skipped-rollback-leaves-a-torn-group-protected.md), and stopped the group.
We had seen this case, and wrongly thought that it needed a host to be down at just the wrong time.

A decision now counts as lost only if the volume has lost records too, or is being copied. Keeping the previous token would not tell a later rollback from a log that has lost two. It costs one call, in that state alone.

`Rollback.ThatALaterOneHasReplacedIsNotDeclaredAgainByAVolumeLeftOut` shows it.
