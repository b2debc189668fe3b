# A revoked name still gets in

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

etcd was recovered, and an operator's config renewed. `revoke bob` succeeded, but bob's config from before the renewal still restored every volume, and could never be revoked.

## Cause

Revoking a name marked the serials that were listed. A certificate that was not listed counted as good.

## Options

| Option | |
| --- | --- |
| Refuse every certificate that is not listed | After a recovery none is, so 400 hosts would stop |
| Refuse those of the name that were issued before the revocation | The time of issue is in whole seconds, by the clock of the machine with the cluster file. A clock that is ahead leaves a hole, and one that is behind locks out the name's new config |
| **Once a name has been revoked, accept only its certificates that an administrator has listed since** | `enrol` lists a certificate before it exists, so no clock is needed |

A node lists its own certificate, and an old config would list itself back in. Only for those entries is the time of issue compared.

Two things nearly went wrong. Revoking by id now takes the tokens that the certificate made, and an empty id would have matched every entry that has no maker. And the cluster file's own
certificate is on no list, so revoking the name `founder` would have locked out the one config that can enrol. Both are refused, and tested.

## Tests

`test_revocations_outlast_etcd_and_reach_configs_that_it_has_forgotten`.

## Cost

One more entry in etcd for each revoked name. A name that 0.2.0 revoked must be revoked once more to gain this.
