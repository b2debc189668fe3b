# A store without its disk failed a sound check

Found by a model tester.

## How it showed

The store ran for 15 s without its disk during the check of a right disk. Every moment since the start became a gap, and a rollback was advised.

## Cause

A difference and a missing object threw the same error, and any error that looked final was a verdict.

## Fix

Only a difference, which has a type of its own, fails a check. All else is put off and tried again. Waiting for ever would leave every new moment unproven, so damage counts as lasting once it has been seen for two minutes, and again after a new commit. Time alone would not do: a store can be without its disk for hours, but takes no commit then. The part is then copied from the disk, and earlier moments stay unproven. A state directory that takes no writes no longer fails the check either.

## Test and cost

`Check.ItWaitsForObjectsThatAreAway`, `WithConsentWhatHistoryHasLostIsCopiedFromTheDisk`, `ItWaitsForASectorThatCannotBeRead` and `ItOutlastsAStateDirectoryThatTakesNoWrites`. A pack that a working store lacks for longer, and that then returns, still costs those moments their proof.
