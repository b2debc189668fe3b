# A revoked node kept etcd

Found by a model that reviewed the code. **State:** fixed in part.

## How it showed

A node has a second certificate, for etcd, and nothing revoked it. An unchanged node [stops when it is revoked](revoked-node-shows-healthy.md), but its config still opened etcd.

## Options

| Option | Verdict |
| --- | --- |
| etcd's own users and roles | They would go by the certificate's name, so a renewed node and its thief would be one user |
| `varve etcd` stays, and runs etcd as its child | Signals, pauses and systemd's readiness would all have to be passed on |
| A proxy before etcd | It could close connections too, but it is a second server in the way of every failover |
| **etcd's revocation lists, kept by a companion process** | Built (`node/etcd/revoked.h`) |

Debian's etcd 3.4.23 reads the list at each new connection, and accepts one that the member has signed, so the authority's key stays in the cluster file. The port for Raft takes a node's certificate too, so both ports get the list.

A node enters its second certificate in the list of credentials, and so does `node add`. The entry names the first, and is revoked with it, so `revoke` has nothing more to do, and the bucket's copy has it.
The companion starts before its member, follows that list, and dies with the member. Its file only grows.

## Test

`test_etcd_refuses_a_revoked_node_also_on_a_new_disk`, on both ports of every member.

## Cost

One small process and one watch for each member. A node that was revoked while it was down no longer learns that from etcd: it waits, and its log names the possibility.

## Connections that were open

etcd never looks at the list again for a connection that is open, and has no call that closes one. At first the manual said to restart the members.

| Option | Verdict |
| --- | --- |
| The companion restarts its member | All would restart at once, or would need turns, and a cluster with a dead member would lose its quorum |
| Destroy the sockets through `sock_diag` | It takes `CAP_NET_ADMIN`, and the service has no capability |
| Close only those from the node's address | A stolen config works from any address |
| **The companion takes each of the member's sockets with `pidfd_getfd`, and shuts it down** | Built (`node/etcd/connections.h`). It needs only the same user, and the member's leave under Yama |

The list is written first, so a connection is either refused or among those that are closed. The closing waits for 2 s, since `revoke` writes several entries, and an honest node stops only if it hears of them.

All nodes and members then connect again, once for each revocation of a node. If the kernel refuses, the member's log says to restart it. Our machine has no Yama, so that leave was not tried.

`test_a_revoked_nodes_open_connections_to_etcd_end_though_a_companion_is_paused` covers both ports of every member, and [the case](../../tests/known_issues/fixed/revoked-node-keeps-etcd.py) passes.

## What is left

A node that has not run this release has not entered its certificate.
Whoever had a node could change anything in etcd before the revocation, and has the store's keys, so [security.md](../../docs/security.md) still advises a new cluster after a theft.
