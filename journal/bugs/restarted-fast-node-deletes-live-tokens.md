# A node that restarts with a fast clock deletes live tokens

**Found by** a model tester of the last fixes, three times. **State:** open. It is what [the fix of tokens' clocks](one-fast-clock-erases-everyones-tokens.md) leaves.

One node of three was down. Another restarted two hours fast, and a token was made through it in its first seconds. A token of one hour was then refused by every node, for good.

The cluster's time is a node's own until it has compared clocks, and `CredentialList::drop_expired_tokens` does not wait for that. It should delete nothing until then. That has not been tried.

[Its case](../../tests/known_issues/access/restarted-fast-node-deletes-live-tokens.py) is expected to fail.
