# Two passing troubles were final for a journal

Found by a model tester in the first check of the promises.

## How it showed

Idle clients used up a node's descriptors for a moment, and its journal reported a failed disk until it was restarted. And a node whose `journal_size` was lowered
below what it held could open no epoch, so nothing shipped.

## The cause

Any error of the task that prepares segments failed the journal. That is right for a write or a sync, which leave the disk in doubt, and not for opening a file.
The room for opening epochs was counted from the configured size.

## The fix

A file that cannot be opened is tried again every 200 ms, and a freed segment is taken if one comes first. Telling the kinds of error apart was not needed: if the disk is really
gone, appends wait, and the node counts as unfit. The room for epochs now lies beyond whatever the journal held at its start. Refusing to start with the smaller size would also
have been safe, but takes a copy away for a typing slip.

## Tests

`JournalTest.AMomentWithoutDescriptorsIsNoFailure` and `AJournalThatWasMadeSmallerThanWhatItHoldsHasEmergencyRoom`.

## Cost

None.
