# A bypass after a state directory went back tears a group

**Found by** a model tester. **State:** open.

## How it showed

A `slow` group's splitter crashes, and its volume goes on under another machine (here, another /dev/shm) while the group gains a host. The state directory goes back, and the first machine, cut off, is bypassed at its start. It acknowledges a write, and the other host then writes. A restore has the second without the first. This is a known issue.

## Cause

By reading: `recall_right_to_bypass`, in `host/splitter/protection_bypass.cc`, believes the state directory until a reboot, and that can go back without one.

## What was tried

See [the right to bypass](../bypass.md#a-right-that-no-snapshot-brings-back), which a reboot already ends.

## Test

`tests/known_issues/wrong/bypass-after-a-state-directory-went-back-tears-a-group.py` is expected to fail.
