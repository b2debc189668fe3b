# A node without etcd served the revoked

Found by a model tester of the operator's tools.

## How it showed

One node was cut from etcd. An operator was revoked, and 70 s later restored new data through that node.

## Cause

A node judged credentials by its copy of etcd's list, however old. It read the bucket's copy only to give that to etcd.

## Options

| Option | Verdict |
| --- | --- |
| Refuse everyone once the copy is stale | An outage of etcd would stop every host and every restore |
| `revoke` waits for each node | It could never succeed while a node is down, and a dead or stolen node is a common reason to run it |
| **A node whose watch is down asks three peers each second, and the bucket every five** | Built |

What it hears is merged as the bucket's lists are, so nothing is ever taken back. A node that reaches no etcd, no peer and no bucket has nothing new to serve.

## Test and cost

`Revocation.ReachesANodeWithoutEtcdThroughItsPeersOrTheBucket`. While etcd is down, each node makes those requests. A token is not in the bucket's copy, but ends with its maker's certificate, which is.
