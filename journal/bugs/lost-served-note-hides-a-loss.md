# One lost note in the store hid that a served moment was lost

**Found by** a model that reviewed the code, and shown in the simulated world. **State:** fixed.

## How it showed

A moment was restored while etcd was down, so [the store noted that](point-served-without-etcd-changes-later.md). Then every journal and the host went back to before its last write, and the store lost one note.
The same moment restored again without that write, where it should have been a gap.

The lead also named a damaged note. That hid nothing: the search asks only whether a note is there, and a damaged last one made a gap, even if nothing was lost.

## Cause

Notes are numbered without holes, and the last is found by doubling and halving. An absent one is taken for the end, so it hides itself and can hide all later ones.

## Options

| Option | Verdict |
| --- | --- |
| Also list the notes, or probe past a hole | Finds the later ones, but not a lost last one, which is the one that counts |
| Store each note under two numbers | Two round trips in a row for each reader, or holes in the numbers |
| **Store each note with a copy, side by side, as a catalogue is** | Built. Either shows that the note exists, and a sound one stands in for a damaged one |
| Require the bucket's label when the notes are read | Not built. A cluster whose bucket is emptied or not yet labelled would hold the moments of every restart |

So a store that lacks both objects of a note, or is empty just when it is asked, still hides it.

## Test and cost

`WithoutEtcd.OneHarmedNoteHidesNoLossAndMakesNoGap`. `WithoutEtcd.NotesHaveNoHolesAndNoneIsWrittenWithTwoContents` now takes a note and its copy for one, so it also requires that they agree.

One more object of about 100 bytes for each note, under a new key. Notes without a copy are still read. A few more GETs after a restart of all copies.

## Without notes in the store

They are gone. A moment that [etcd has not noted](../etcds-note.md) is restored as unproven, so no moment that was called exact can change. The test is `WithoutEtcd.AMomentThatEveryDiskMayForgetIsNeverCalledExact`.
