# No bypass after a reboot

**Found by** a model tester, in [the design's entry](../bypass.md#a-right-that-no-snapshot-brings-back). **State:** open.

## How it showed

The only host of a `slow` group reboots while the cluster is down. `varve bypass` refuses, so its application cannot start until the cluster is back.

## Cause

Such a host has the same disks as one that went back to before its group gained another host. So a reboot ends the right to bypass.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/no-bypass-after-a-reboot.py` is expected to fail.
