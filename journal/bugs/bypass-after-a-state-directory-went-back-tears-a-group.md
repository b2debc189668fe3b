# A bypass after a state directory went back tears a group

**Found by** a model tester. **State:** fixed in part.

## How it showed

A `slow` group's splitter crashes, and its volume goes on under another machine (here, another /dev/shm) while the group gains a host. The state directory goes back, and the first machine, cut off, is bypassed at its start. It acknowledges a write, and the other host then writes. A restore has the second without the first. This is a known issue.

## Cause

By reading: `recall_right_to_bypass`, in `host/splitter/protection_bypass.cc`, believes the state directory until a reboot, and that can go back without one.

## Fix

A splitter writes its boot and its user into the state directory's file `machine`, if that names another. The kernel's mark has that file's inode and ctime, which no copy of files brings back.
So the [right to bypass](../bypass.md#a-right-that-no-snapshot-brings-back) ends once another machine has used the directory, or its files have been put back. A change of that file's owner or mode ends it too, until the cluster is next reached.

## What is left

A snapshot of the whole file system, taken after the first machine's last start, brings the ctime back. That machine then has the memory, the disks and the messages of a splitter that has only crashed, which may be bypassed.

| What would close it | What it takes away |
| --- | --- |
| No bypass at a start | A bypass would not outlast a restart |
| The mark expires a minute after its splitter has ended, and the log holds a successor for as long | A splitter that is started later in an outage could not be bypassed |
| The log holds every silence of a volume that has ever failed over | A dead host would hold its group's `latest` back |

## Test

The case in `tests/known_issues/fixed/`. `KnownIssue.AMachineThatHasFailedOverIsBypassedBesideANewcomer` has the snapshot, and is expected to fail.
