# A comparison waits for ever for a position that the log has lost

**Found by** the simulator: seed 3253 of `24c72014`. **State:** fixed.

## How it showed

A host stopped together with its nodes, so it began to compare its primaries with their history. The nodes' disks had stopped syncing, and 4 ms after that start everything lost power again.
The host then logged `that moment was lost with the journals that held it; trying again` every 35 s. The group's later moments stayed unproven, so `latest` stayed held back and the wait for shipping never ended. Nothing wrong was served.

## Cause

A start takes a checksum of what was being written at the crash, and the position at which history must have those bytes. The log lost that position. The host had no saved write to miss, so no copy began that would have ended the comparison.
`check` in `overwritten_check.cc` gives a sum up if its moment is thinned or damaged. But a node refuses a lost position with `kInGap`, and `Host::read_or_wait` turns that into an outage.

## Fix

`read_or_wait` gives `kInGap` as `kNotRetained`: to a splitter, a position that the log has lost is as gone as one that was thinned away. The sum then counts as lost, the comparison ends, and its moments stay unproven.
Its one other reader, `older_note.cc`, then attaches again, as it does for a thinned moment.

Catching `kInGap` in `check` changed nothing, since the code never arrives there. Making the node answer `kNotRetained` worked, but fills and rollbacks get the same answers, and must tell the two apart.

## Test

`Blackout.AComparisonEndsThoughTheLogHasLostThePositionOfASum`, which was expected to fail until the fix. It puts such a sum into the state directory, since two attempts to get one there by timing the blackouts failed.
Seed 1821 of `aa697439` met the bug too, and was listed as expected to fail.
