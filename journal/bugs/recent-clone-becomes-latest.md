# A host's recent clone becomes `latest`

**Found by** a model tester. **State:** fixed, in that no saved write can be lost this way.

## How it showed

A busy host's disk is cloned. The host then saves a write, and dies. The clone starts, and is taken for that host after a power cut. `latest` drops the acknowledged write, with no gap and no warning, and nothing pins the moment that has it.

## Cause

By reading: the note (`host/splitter/note.cc`) trails the writes by about 0.1 s, so such a clone has the same disks as its original after a power cut.

## What was tried

See [what is left](../which-disk.md#what-is-left) of the rule for disks.

## Fix

Whenever history follows a primary over saved writes, the log pins the moment at which that splitter was last heard, for seven days, and `group show` names it. That moment has every saved write.

`latest` still equals the disk that is served, and so lacks the write. It must: the application runs on that disk, and a clone, a power cut and an `fsck` leave the same evidence. Putting the log's writes on the primary would destroy the third's work.

We had turned this pin down, since "every busy host's power cut would hold a week of history". That was a wrong guess: it holds one point, and raises no alert. Such pins give way first when a group has 1,000.
A second round trip before each acknowledgement would let the start refuse the clone instead. It would slow every write, to choose between two moments that are now both kept.

## Test

`Lineage.TheSavedWritesThatARecentCloneLacksOutlastRetention`, and the case in `tests/known_issues/fixed/`. Both used to ask for a refusal or a gap.
