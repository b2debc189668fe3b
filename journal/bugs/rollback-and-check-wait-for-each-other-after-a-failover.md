# After a failover in a rollback, `rollback` and `wait --checked` each name the other

Found by a model tester. 0.4.0 takes the rollback: its refusal during a check brought this in.

## How it showed

The site was lost in a rollback, and the standby's disk was a device of 24 GiB. After `adopt` and `protect --from`, the runbook's `varve rollback` exited with 1: "Run `varve wait g --checked` first".
That wait timed out, "as a rollback waits for data on host", even after the splitter had logged that the disk was checked. No client is served until the rollback ends, so an operator who follows the advice waits for the whole timeout.
At best the group is down for as long as its disks take to read.

## Cause

`OriginDisk::require_checked` (`src/host/splitter/origin_disk.cc`) refuses the rollback. In `src/cli/wait.cc`, `--checked` also demands a protected group, which one with an unfinished rollback is not.

## Fix

`wait --checked` does not wait for an unfinished rollback, and the runbook has that step. The group is still down while its disks are read.

## Test

`test_site_loss.py`.
