# A point that was served without etcd changes later

**Found by** a model that reviewed the code. **State:** open.

## How it showed

A moment that was served while etcd was down can give other bytes after nodes and host go back to snapshots.

## Suspected cause

What a reader was given is recorded in etcd. When that fails, the leader only logs it (`node/log/log_service.cc`), so nothing later shows that the log went back behind it. It could be recorded in the store, or refused.

## Test

[`point-served-without-etcd-changes-later`](../tests/known_issues/wrong/point-served-without-etcd-changes-later.py) is expected to fail.
