# Recovering etcd forgets revocations

**Found by** a model that reviewed the code and the manual's caveats. **State:** fixed, but for [a stolen node's access to etcd](revoked-node-keeps-etcd.md).

## How it showed

After the manual's recovery of etcd, a revoked operator restored every volume again, and `revoke` said that there was no such name.

## Cause

Revocations were only in etcd, and the configs that they shut out outlive it.

## Options

| Option | |
| --- | --- |
| On the nodes' disks | The recovery empties those too |
| In the cluster file | `revoke` works without it |
| In the roster | Couples access to the commits of shipping, and a new cluster with a new authority would inherit the names |
| One object for each revocation | Finding them needs a listing, which may be late or refused |
| **A numbered series of whole lists, under the authority's serial** | Found with a few GETs, by a doubling step. Lists only grow, so merging needs no order and no leader |

A list has every certificate of a name that has had one revoked. With only the revoked ones, a name that was enrolled again would be shut out after a recovery.

Each node compares etcd with the bucket at its start, after a change of the credentials, and each minute while anything is revoked. `revoke` takes effect without the bucket, but [succeeds only with it](revocation-in-a-store-outage-is-forgotten.md).
`adopt` returns only once its node has read the list.

## Tests

`test_revocations_outlast_etcd_and_reach_configs_that_it_has_forgotten`.

## Cost

A new kind of object. One GET at each node's start, and two a minute for each node once anything is revoked. A revocation is lost with etcd only if the store was down from then on.
