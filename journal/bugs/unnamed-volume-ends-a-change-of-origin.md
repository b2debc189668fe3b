# An unnamed volume ends a group's change of origin

**Found by** a model, by reading its own [fix](../change-of-origin.md). **State:** fixed.

## How it showed

After `--from`, a group's moments mix old and new if another host's old splitter still runs. A disk that equals a held-back `latest` is taken without `--from`.

## Cause

A live splitter of a volume that `--from` did not name counts as its wish to stay. A plain start compares its disk with `latest`, and does not ask whether that is held back.

## The held-back `latest`

A plain start now refuses such a disk, and names the `--from` with the position. It still takes one that equals the log's end. The test is `Lineage.ARestoreOfALatestThatLacksSavedWritesNeedsItsFrom`.

## The live splitter

At first this stayed open. The log cannot tell an operator who takes one host back, with the `--from` that a restore of the group printed, from one who has yet to stop the other host.

| Option | Why not |
| --- | --- |
| Wait until that volume attaches again, or is retired | The first operator's group would have no point, and no protection, until he restarted a splitter that is sound |
| Refuse `--from GROUP@POINT` while another host's splitter runs | It refuses the command that a restore prints, and the manual gives |

Each mixed moment is what the disks really held, and has every acknowledged write.

## Fix

The log need not tell the two apart if the operator says which he is. `--from GROUP@POINT` now means every volume, and `--from GROUP/VOLUME@POINT` one.

| The other volume was written after the point, and its splitter | |
| --- | --- |
| Is heard while the leader holds the attachment, for up to 3 s | The start is refused, and prints the option that takes one volume back. A splitter that was just killed is not heard, so it costs only the wait |
| Is cut off, and is heard later | It ends no wait. The gap stays open |
| Starts on its old disk | It is refused, unless it has `--supersede` |

All of that holds only if the start takes one of its own volumes back. The refusal that we had feared, of the command that recovers one dead host from `latest`, never comes: those volumes go on from where they were, so nothing can mix.

| Way for `--supersede` to end the wait | |
| --- | --- |
| A new lineage | It copies the whole disk again, and makes the points since the last comparison suspect |
| A new field of the attachment | It was written, and dropped for the next |
| **A change of origin of that one volume, to the present** | The log knows it already, and nothing is copied |

The tests are `OriginChange.ItIsRefusedWhileAnotherHostsOldSplitterRunsAndNamesTheWayOn`, `AnOldDiskEndsNoWaitUntilAnOperatorChoosesIt` and `OneThatTakesNothingBackGoesOnBesideARunningSplitter`, and the case in `tests/known_issues/fixed/`.
