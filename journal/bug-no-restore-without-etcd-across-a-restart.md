# Without etcd, nothing past an unshipped restart can be restored

**Found by** a model tester of the core. **State:** open.

## How it shows

All of a group's nodes restart while the store is down. Then etcd goes down, and the store returns. Writes go on, but `restore g@latest` exits with 3 after about 35 s.
It says that a healthy node did not answer, and does not name etcd. Nothing is lost.

It showed in 4 of 4 runs. It does not show without the restart, or if the restart was shipped first.

## Cause

This comes from reading. A read that crosses a jump of positions calls `confirm_unreleased` (`node/log/leader.cc`), which needs etcd. No fix has been tried.

## Test

[The case](../tests/known_issues/hangs/no-restore-without-etcd-across-a-restart.py) is expected to fail.
