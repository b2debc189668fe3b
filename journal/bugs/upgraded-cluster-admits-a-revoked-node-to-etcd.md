# After an upgrade from 0.4.0, etcd admits a node that is revoked

**Found by** a model tester. **State:** fixed. No release had it.

## The promise

security.md: "A revoked node stops, and etcd refuses its new connections."

## How it showed

The cluster is switched, and `varve-etcd` has not been restarted yet. `credentials revoke` of a node exits with 0, and gives no warning. That node's config still opens new connections to all three members, and reads every key. `varve upgrade` and `status` say "Every node and host runs 0.5.0", and nothing shows that the members are left.
It showed in two runs of two: after an upgrade under load, and after one of stopped nodes. A node that is revoked before the switch is refused, and so is this one once the members have been restarted.

## Cause

`seal_once_switched` (src/node/etcd/node_client.cc) sealed every value but `protocol` and `etcd/members`. The process of 0.4.0 beside a member (`keep_revocation_list`, src/node/etcd/revoked.cc) cannot decode a sealed `credentials/` value, and says nothing in the member's log.

## Options

| Option | |
| --- | --- |
| Have `revoke` and `status` say that the members must be restarted | The hole would stay until somebody did |
| Never seal the credentials | A rotten bit could then undo a revocation |
| **Seal them once every member has said that it reads seals** | Built (`node/etcd/seal_readers.h`). A member says so only after the switch, since until then it may go back to the old release |

## Cost

One empty key for each member. Until the last member has been restarted or removed, the credentials have no seal, as in 0.4.0, and each node reads two things from etcd every ten seconds.

## Test

`tests/known_issues/fixed/upgraded-cluster-admits-a-revoked-node-to-etcd.py` also restarts the members, and waits for the seals.
