# A rollback beside a stopped volume lost its undo

A model tester who played an operator found it. A volume had been added after the target. Its splitter was stopped, and its file was checked with fsck. A rollback of the rest exited with 0. When that splitter started, its gap reached back to
the fsck, and covered the undo bookmark. No point had the writes that the rollback had overwritten.

The command asked for a running splitter only where a volume goes back. But a gap is the whole group's, and any splitter that has not spoken for a moment may still open one over it.

A stopped splitter now refuses the rollback at once. One that has died still counts as attached, so after the bookmark is made, every splitter must have looked at its primary since (`history/lasting.h`, which a shrink uses too).
That adds about a second to a rollback. The way on is to start that splitter, or to retire its volume. A rollback that replaces an unfinished one is exempt: it pins the state before that one, and must be able to end it.

Gaps of single volumes would need no refusal, but every reader takes a point to be the whole group's.

`Rollback.IsRefusedWhileAVolumeThatStaysCouldOpenAGapOverItsUndo` shows it.
