# An unnamed volume ends a group's change of origin

**Found by** a model, by reading its own [fix](../change-of-origin.md). **State:** the second part is fixed.

## How it showed

After `--from`, a group's moments mix old and new if another host's old splitter still runs. A disk that equals a held-back `latest` is taken without `--from`.

## Cause

A live splitter of a volume that `--from` did not name counts as its wish to stay. A plain start compares its disk with `latest`, and does not ask whether that is held back.

## The held-back `latest`

A plain start now refuses such a disk, and names the `--from` with the position. It still takes one that equals the log's end. The test is `Lineage.ARestoreOfALatestThatLacksSavedWritesNeedsItsFrom`.

## The live splitter

This stays open. The log cannot tell an operator who takes one host back, with the `--from` that a restore of the group printed, from one who has yet to stop the other host.

| Option | Why not |
| --- | --- |
| Wait until that volume attaches again, or is retired | The first operator's group would have no point, and no protection, until he restarted a splitter that is sound |
| Refuse `--from GROUP@POINT` while another host's splitter runs | It refuses the command that a restore prints, and the manual gives |

Each mixed moment is what the disks really held, and has every acknowledged write. `KnownIssue.AnotherHostsOldSplitterKeepsAChangeOfOriginOpen` is expected to fail.
