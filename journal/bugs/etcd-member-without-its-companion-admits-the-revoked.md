# An etcd member whose second process had died admitted revoked nodes

Found by a model tester of the operator's tools. It takes one kill.

## How it showed

The process beside one member was killed. Nothing showed that. A node that was revoked later could still write all of etcd through that member.

## Cause

`varve etcd` starts the process that [keeps the list of revoked serials](revoked-node-keeps-etcd.md), and then becomes etcd, which watches no children.

## Options

| Option | |
| --- | --- |
| A third process that restarts the second | It can be killed too |
| Stay etcd's parent, instead of becoming it | Every signal would have to be passed on, and a pause could not be |
| Show it in `status` | The hole would stay open until somebody looked |
| **Have the kernel stop the member** | etcd inherits one end of a pipe, set to raise SIGTERM when the other end closes. The supervisor then starts both |

The pipe is armed only just before etcd is run, so that a start that fails keeps its own message and exit code.

## Test and cost

`test_an_etcd_member_does_not_outlive_the_process_that_keeps_the_revoked_out`. The death of that process now restarts one member. etcd's log then says only that it got the signal. A process that is paused is not noticed.

[A case](../../tests/known_issues/access/etcd-member-without-its-companion-admits-the-revoked.py) shows that, and is expected to fail.
