# Any host can deny another group its points

**Found by** a model tester, in the manual, which admitted it. **State:** open.

## How it showed

An enrolled host that has nothing to do with a group adds a volume to it, as by a slip in its command line, and dies in that first copy. From then on the group has no whole point.

## Cause

A group has no list of the hosts that may join it.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/access/any-host-can-deny-other-groups-restores.py` is expected to fail.
