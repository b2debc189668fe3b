# A dead token returns with its name

**Found by** a model tester of [the fix of tokens](token-outlives-its-maker.md). **State:** fixed.

A contractor's certificate expired, and with it their token. The name was later enrolled for someone else, and the token worked again. Any valid certificate of the name had passed for a renewal.

A listed certificate now records which one it renews, and a token lives only by that chain. `test_a_token_ends_with_its_makers_certificate_unless_that_is_renewed` shows it.

It costs one field in etcd. A token of 0.2.0 has no maker, so it still goes by its name: revoke a name before you give it to someone else.
