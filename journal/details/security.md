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
