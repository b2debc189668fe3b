# One rotten bit in a waiting audit entry breaks `varve audit`

**Found by** a model tester of the core, in [the fix that made the file](audit-entries-die-with-their-node.md). **State:** fixed.

A node loaded a damaged entry and gave it to etcd. Its role was no role, so `varve audit` failed for everyone. Other damage would have made a false entry.

We had copied the form of `etcd.seen`, which has no checksum, though this file is believed and passed on. It is now wrapped as the splitter's notes are.
A damaged file is logged and dropped, and its entries are then only in the node's own log.

**Test:** `test_a_waiting_audit_entry_that_has_rotted_is_not_believed`. **Cost:** none; no release wrote the bare form.
