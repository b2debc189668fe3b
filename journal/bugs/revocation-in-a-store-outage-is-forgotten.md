# A revocation in a store outage is forgotten

**Found by** a model tester of [the fix that keeps revocations in the bucket](recovering-etcd-forgets-revocations.md). **State:** fixed.

`revoke` said "for good" while the store was down. etcd was then lost, and the revoked config got in again. Only a node's log had said that the bucket lacked the revocation.

Refusing to revoke without the store would leave a thief in. So the revocation takes effect at once, but the command exits with 3 until the bucket has it, and says to run it again.
The tester's case stops at that exit code, which is the refusal that it asked for.

`test_a_revocation_holds_at_once_but_succeeds_only_when_the_bucket_has_it` shows it. The cost: in an outage `revoke` takes 8 s, and does not succeed.
