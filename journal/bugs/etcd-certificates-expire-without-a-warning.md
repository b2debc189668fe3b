# etcd's certificates expire without a warning

**Found by** a model tester. **State:** fixed.

## How it showed

Neither `doctor` nor `credentials list` names the end of an etcd member's certificate. After it, two restarts of nodes stop every write.

## Cause

By reading, `Doctor::check_etcd` does not look at their expiry, and the list of credentials leaves them out. Open connections outlive a certificate, so the day passes unnoticed.

## Fix

Every certificate that a server runs on is reported, and renewed in place: see [certificates' ends](../certificates-ends.md).

## Tests

`test_renewals_of_a_node_and_an_etcd_member_count_once_in_place_and_need_no_restart`, and `tests/known_issues/fixed/etcd-certificates-expire-without-a-warning.py`.
