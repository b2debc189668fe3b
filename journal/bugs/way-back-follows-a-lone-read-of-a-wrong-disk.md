# The way back follows a lone read of a wrong disk

**Found by** a model tester, who tried [the fix that frees such reads](bypass-frees-no-read-of-a-checked-disk.md). **State:** fixed.

## How it showed

A `gap` group had two splitters. One served a wrong `--from` disk, went alone, and let a read have unchecked bytes. It was stopped and started again. In between, the application wrote those bytes to the other splitter's volume.
The check failed, and its gap began at the second start, and not at the read. The rollback that `wait --checked` and `group show` named as the moment before had the wrong bytes, and restored with exit 0 and no warning.
After a kill instead of a stop, the named moment had them too, but was unproven. The manual promises a gap "from that read or copy", and that this rollback goes to the last exact moment.

## Cause

A read leaves no dirty range, so the next start has no difference to admit, and sends no lapse. `Protection::start()` recalls the use from `note_.ahead`, but `note_use_of_disk()` in `stored/format/group_state.cc` dates it by the arrival of that start's vouch.
The moments of the silence become unproven only up to the attachment, so those from there to the vouch are exact.

## The fix

Such a read now [needs consent](../checked-reads.md#without-the-cluster-or-the-map), and the case still showed with that. So a lone read of unchecked bytes leaves a dirty range, as a lone write does, and any later start opens a gap from before it.
Dating the use in the log instead would have changed how stored records replay.

## Tests

[The case](../../tests/known_issues/fixed/way-back-follows-a-lone-read-of-a-wrong-disk.py), and `WrongDisk.WhatAConsentFreesWithoutTheClusterIsInAGap`, which now asks for the moment just after the read.
