# Security: rarer cases

[The manual's page](../../docs/security.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Renewing and revoking

A config that someone sends you is only data. `renew` refuses it unless it holds its certificate and the matching key, both as PEM text. It reads no file that the config names, and prints the holder and the role.

If the cluster does not answer within 15 s, a node's config is checked against the bucket's revocations, and listed there. If the store does not answer either, it needs `--trust-again`, and etcd cannot refuse it until its node has started on it.

Two seconds after a node's revocation, each member of etcd closes all of its connections, and everyone else connects again.

A node that is cut from etcd hears of it from the other nodes or the bucket, within seconds of noticing the cut.

Revoking a name also shuts out its configs that are missing from the list. The name can be enrolled again.

A person's open connections also close when their certificate expires.

A host that fills a disk may pin that point meanwhile.

| If | Then |
| --- | --- |
| You renew a node's config while the cluster is down | It is checked against the bucket, or needs `--trust-again` if the store is down too. Run such renewals on one machine |
| You revoke a node, and `kernel.yama.ptrace_scope` is above 1 | etcd's members cannot close its open connections, and log that. Restart them |
| `status` says `revocations-unread` | etcd was recovered, and the store does not give the revocations. Until it does, people are shut out. The cluster file works, and so does a config that you renew with it |

The warnings of an expiry last until the renewed certificate is in use. etcd's members and `web.certificate` are not in `credentials list`. `varve status` and the webhook warn too, of all but people's and idle hosts'.
