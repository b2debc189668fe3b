# An etcd member whose second process had died admitted revoked nodes

Found by a model tester of the operator's tools. It takes one kill. **State:** fixed in part.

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

`test_an_etcd_member_does_not_outlive_the_process_that_keeps_the_revoked_out`. The death of that process now restarts one member. etcd's log then says only that it got the signal.

## A paused process

A process that was stopped by a signal left the same hole, for as long as it was stopped.

| Option | |
| --- | --- |
| A kernel timer kills it unless it is renewed | A pause of the whole machine would restart the member, and a pause of all three would restart etcd |
| The list is a pipe that it serves | etcd reads the list for several connections at once, and would take no connection at all meanwhile |
| **A kernel timer sends it SIGCONT every second** | Built. A pause ends by itself, and nothing restarts |

A debugger or a freezer can still hold that process alone, as [a case](../../tests/known_issues/access/held-companion-admits-the-revoked.py) shows. When it goes on, it also closes the connections that were admitted meanwhile.

The test is `test_a_revoked_nodes_open_connections_to_etcd_end_though_a_companion_is_paused`, and [the case](../../tests/known_issues/fixed/etcd-member-without-its-companion-admits-the-revoked.py) passes.
