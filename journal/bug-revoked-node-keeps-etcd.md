# A revoked node keeps etcd

**Found by** a model that reviewed the code. **State:** open.

A node has a second certificate, for etcd, and nothing revokes it. An unchanged node [stops when it is revoked](bug-revoked-node-shows-healthy.md). Whoever has stolen its config can still write to etcd with a client of
their own, and hosts and commands would accept their server as a node. If they undo the revocation, the other nodes put it back from the bucket within a minute, but the thief has the store's keys too.

## What was considered

etcd 3.4 takes `--client-crl-file`, and reads it at each new connection. `varve etcd` replaces itself with etcd, so nothing is left on that machine to keep the file current, and open connections would stay.
The serials of etcd's authority are on no list either. It needs a process that stays beside each member. None of this has been tried.

Until then the way on is that of [security.md](../docs/security.md): change the store's keys, and adopt the bucket with a new cluster.
