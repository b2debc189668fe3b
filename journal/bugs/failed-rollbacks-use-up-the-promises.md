# After eight rollbacks to damaged points, none was ever taken again

A model tester of the hosts found it. Old packs were lost, and the operator tried one bookmark after another, as the manual says. From the ninth on, every rollback was refused with "too many rollbacks wait for it", also to the sound state
before, and also after a restart. The volume was never served again.

A note holds 16 promises. Old ones were dropped only after the volume's part had been tried with no error, so none was dropped while a part was stuck. 0.2.0 took 16 tries, by our reading. The rehearsal made each try cost two.

They are now dropped before the part is tried, too. That alone mends a group of one volume. With several, every promise of a rollback that had begun was kept for as long as any rollback ran, only to keep clients out. The newest does that as well as
all of them. The promise for which the primary has been changed also stays until the part is done, since a log that loses the decision must hear it again. A higher limit would only have put the end off.

It costs one more save of the note for each try.

`Rollback.ThatCannotEndIsReplacedAfterAnyNumberOfOthers` shows it.
