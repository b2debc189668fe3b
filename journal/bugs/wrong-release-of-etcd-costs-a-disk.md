# A wrong release of etcd cost a member its disk

**Found by** a model tester, who read etcd's upgrade guides. **State:** fixed.

## How it showed

One member of a 3.5.16 cluster was started with 3.4.23. It called its disk old or damaged, replaced its membership, deleted its data, and then could not join.

## Cause

Any failed trial counted as a bad disk.

## The fix

Before anything is changed, `etcd --version` must be of the minor release that the members have agreed on, or the next. 3.5.0 to 3.5.5 are refused, since etcd's makers advise against them.

| Option | |
| --- | --- |
| Record the last release beside the data | Existing disks have no record. It would also refuse to undo one member's upgrade, while the cluster is still at the old release |
| Read the trial's log | Its words differ between releases |
| **Read `clusterVersion` from the member's database** | Built. It is what etcd itself compares |

## Tests

`EtcdRelease.*`, and `test_a_wrong_release_of_etcd_costs_no_disk`, where a script stands in for the other releases.
