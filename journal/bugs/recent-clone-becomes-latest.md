# A host's recent clone becomes `latest`

**Found by** a model tester. **State:** open.

## How it showed

A busy host's disk is cloned. The host then saves a write, and dies. The clone starts, and is taken for that host after a power cut. `latest` drops the acknowledged write, with no gap and no warning, and nothing pins the moment that has it. This is the known issue "A host's recent clone".

## Cause

By reading: the note (`host/splitter/note.cc`) trails the writes by about 0.1 s, so such a clone has the same disks as its original after a power cut.

## What was tried

See [what is left](../which-disk.md#what-is-left) of the rule for disks.

## Test

`tests/known_issues/wrong/recent-clone-becomes-latest.py` is expected to fail.
