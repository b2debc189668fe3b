# An idle volume cuts saved writes off `latest` when a host dies with its leader

Found by a model tester.

## How it showed

A `slow` group's only splitter had two volumes, and wrote one. It was killed together with the leading node. `latest` lacked the last flushed writes, through the cluster and from the kit, with the note that it is held back. `wait --shipped` timed out. `protect --from g@latest --fill` was refused, and offered only a position without those writes. With one volume, `latest` has them all and the fill starts. So it does in 0.4.0 with two.

## Cause

`await_copies` in node/log/epoch_change.cc doubts each volume from its own last record. The idle volume's is its last check, up to a second before the other's last write. `exact_view` refuses all that follows, though the same splitter was heard later.

## Fix

The doubt guards against one fault: the copy that answered has gone back. Such a copy has a prefix of the true log, so no volume can lack a write from before another's last record. The doubt now begins after the last record of any splitter.
A leader that has gone back may have added records that it could not commit, so only its committed ones count.

The wider doubt had cost nothing while it was only a warning. If every copy goes back, [no doubt is cast at all](every-copy-reverted-is-called-exact.md).

## Test

`ExactOrRefused.AnIdleVolumeCostsLatestNoWriteWhenItsHostDiesWithACopy`, and the tester's case.
