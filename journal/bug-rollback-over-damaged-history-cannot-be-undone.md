# A rollback overwrote the only copy of the present

A model tester of the operator's tools found it. The pack with a volume's newest writes was lost, and `verify` had said so. A rollback then overwrote the primary, and pinned a bookmark that could not be restored.

The cause and the fix are those of [the foreign bytes](bug-rollback-keeps-foreign-bytes.md): damage that a comparison has found is a mismatch too, so the rollback is refused until it is repaired.
The same test shows the refusal.

Damage that no `verify` has met is still not noticed. That would take reading from the store all that is about to be overwritten, before the rollback begins, and was not built.
