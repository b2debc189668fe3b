# etcd's certificates expire without a warning

**Found by** a model tester. **State:** open.

## How it showed

Neither `doctor` nor `credentials list` names the end of an etcd member's certificate. After it, two restarts of nodes stop every write.

## Cause

By reading, `Doctor::check_etcd` does not look at their expiry, and the list of credentials leaves them out. Open connections outlive a certificate, so the day passes unnoticed.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/etcd-certificates-expire-without-a-warning.py`.
