# A node that restarts with a fast clock deletes live tokens

**Found by** a model tester of the last fixes, three times. **State:** fixed. It is what [the fix of tokens' clocks](one-fast-clock-erases-everyones-tokens.md) leaves.

One node of three was down. Another restarted two hours fast, and a token was made through it in its first seconds. A token of one hour was then refused by every node, for good.

The cluster's time is a node's own until it has compared clocks, and `CredentialList::drop_expired_tokens` does not wait for that. It now deletes nothing unless most nodes have borne its time out and none disputes it.

Tested by `test_a_node_that_restarts_with_a_fast_clock_deletes_no_token` in `tests/system/test_clocks.py`.
