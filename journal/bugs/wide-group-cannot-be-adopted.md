# A bucket with a wide group cannot be adopted

**Found by** a model tester of the core. **State:** fixed.

## How it showed

A group of 1,024 volumes was restored onto new disks three times, and then the site was lost. Each `adopt` fenced the old cluster and failed with "etcdserver: request is too large".
The new cluster stayed "being adopted", so none of its groups shipped.

## Cause

An adoption commits a group's state twice in one transaction, as its catalogue and as the start of its log, and its bookmarks twice too. etcd takes 1.5 MiB by default.
The state had been small until it began to remember [each volume's former disks](touched-stale-disk-becomes-latest.md). The tester measured it with names of 64 letters:

| Restores onto new disks | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| The catalogue, in KB | 300 | 618 | 785 | 949 | 1,179 |

The simulated etcd checks a limit, but no simulated group is that wide.

## Options

| | |
| --- | --- |
| Two transactions | That halves the size, and loses the adoption's atomicity. An ordinary commit of 1.2 MB, with 4,096 bookmarks or 10,000 gaps, would still pass 1.5 MiB and stop shipping |
| Forget former disks sooner | A stale disk would pass again |
| **Raise etcd's limit** | Every list in the state is bounded. By our estimate, not by measurement, they add up to about 5 MB: 1.6 for volumes, 2.6 for six lists of 20,000 stretches, and 0.4 for bookmarks |

## Fix

`varve etcd` starts its member with a limit of 16 MiB, the constant that the simulated etcd checks too.

## Test

`test_etcd_takes_what_the_adoption_of_the_widest_group_commits` puts 10 MB into a lab's etcd, and reads it back. The tester's script, which takes minutes, now adopts its bucket.

## Cost

None in format. etcd's members must have been restarted, as the upgrade asks anyway.
