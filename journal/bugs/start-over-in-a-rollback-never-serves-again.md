# A rollback that could not read its target kept a whole primary unserved

A model tester of the operator's tools found it. A rollback began on an emptied bucket, and could read nothing. Starting over then erased its target, but the splitter declared it again, for ever.

The note said "half rolled back" from the decision on. It now says so only from the first change, so a decision that the log loses before that leaves nothing to finish. That moves one save of the note, and adds none.
If the primary had changed, and its target is gone, `status` names the way on: another point, or retiring the volume. Refusing a rollback while the bucket is in trouble would have covered only this one way to lose a target.

`Rollback.ThatTheLogLosesBeforeItHasChangedAnythingIsForgotten` shows it.
