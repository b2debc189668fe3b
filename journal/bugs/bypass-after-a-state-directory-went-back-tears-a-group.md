# A bypass after a state directory went back tears a group

**Found by** a model tester. **State:** fixed.

## How it showed

A `slow` group's splitter crashes, and its volume goes on under another machine (here, another /dev/shm) while the group gains a host. The state directory goes back, and the first machine, cut off, is bypassed at its start. It acknowledges a write, and the other host then writes. A restore has the second without the first.

## Cause

By reading: `recall_right_to_bypass`, in `host/splitter/protection_bypass.cc`, believes the state directory until a reboot, and that can go back without one.

## The first fix

A splitter writes its boot and its user into the state directory's file `machine`, if that names another. The kernel's mark has that file's inode and ctime, which no copy of files brings back.
So the [right to bypass](../bypass.md#a-right-that-no-snapshot-brings-back) ends once another machine has used the directory, or its files have been put back. A change of that file's owner or mode ends it too, until the cluster is next reached.

## What that left

A snapshot of the whole file system, taken after the first machine's last start, brings the ctime back. That machine then has the memory, the disks and the messages of a splitter that has only crashed, which may be bypassed.

| What would close it | What it takes away |
| --- | --- |
| No bypass at a start | A bypass would not outlast a restart |
| The mark expires a minute after its splitter has ended, and the log holds a successor for as long | A splitter that is started later in an outage could not be bypassed |
| The log holds every silence of a volume that has ever failed over | A dead host would hold its group's `latest` back |

## The second fix

We took the first. The right lives only in the process that was given it, so no disk can bring it back. A splitter that restarts in an outage waits for the cluster, and reports the bypass then. `--replace` is refused during one.

The kernel's marks were to go with it. But they also let a splitter that was only killed prove its downtime, so without them every kill would have cost those moments. One mark is left of two: a vouch puts it, and an order erases it. It allows nothing.

## Test

The case in `tests/known_issues/fixed/`, `Bypass.IsRefusedOnceAStateDirectoryIsBackBeforeANewcomer`, which now has the snapshot too, and `Bypass.EndsWithItsSplitterWhoseSuccessorWaitsAndReportsIt`.
