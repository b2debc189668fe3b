# A repeated `adopt` drops the writes of silent nodes, and does not ask

**Found by** a model tester. **State:** fixed. **Kind:** loss.

## The promise

operate.md: "If those that do not answer could have all copies of a write, `adopt` refuses and changes nothing." disaster.md: "If `adopt` is interrupted, run it again."

## How it showed

etcd is lost. The nodes lose power just after `adopt` has written its label, and only the one without the group's journal returns. A second `adopt`, with the cluster file, exits with 0 and names no loss. The other two return with sound journals, but the moment of a saved write is in a gap.
It showed in three runs of three. If the first `adopt` is cut short before its label, the second refuses, and the write is kept.

[The known issue](adoption-drops-what-absent-nodes-hold.md) of a node that dies after the question is close. Here the second run asks the nodes again, sees that they are silent, and ignores it.

## Cause

`take_census` (src/node/collect/journal_census.cc) skips the refusal if `is_resumed`.

## Fix

A resumed adoption asks as a first one does, for each group that it has not taken over yet. It was let off because the groups that it had taken made a second site look like one that has written history. So the nodes now leave the adopter's own era out of their answers.

## Cost

An `--accept-loss` for silent nodes must be given again if the adoption is repeated.

## Test

`InheritedTail.IsNotDroppedIfItsNodesFallSilentDuringTheAdoption`, and `tests/known_issues/fixed/repeated-adopt-drops-silent-nodes-writes.py`.
