# A lost write on a known page stops the roll forward

**Found by** a model that traced a seed of the simulator, from a wrong reason in its log. **State:** open.

## How it shows

Every journal forgets a volume's last writes, and its host loses power too. The primary should then [get back every write that the log still has](../docs/failures.md).
It gets none, if one of the forgotten writes had reached the primary's disk, on a page that the start checks, and the log has no other write there since the checkpoint.
The splitter says that its primary "was changed while no splitter ran", and copies it inside a gap.

The application sees what a power cut leaves on any disk: all that it flushed, and some of the rest.

## Cause

`Proof::judge` takes a known page that has changed, and that the log does not explain, for another program's work. The tests of that promise kept away from the sampled pages.

## Options

| Option | Why not |
| --- | --- |
| Disregard such pages when the note shows that the log has lost writes | A site that has lost its cluster is just where someone mounts a primary directly, and the superblock is then a device's only evidence. That would overwrite flushed writes to bring back unflushed ones |
| The same for a file whose time is no later than the splitter's end | That end is known only to within a checkpoint, 10 s, in which a virtual machine can reboot and mount it. It does nothing for devices |
| Roll forward only over pages that are provably older | A file system that was mounted meanwhile is corrupted by that too |
| Note which known pages have been edited, with the tally | It is synced up to 200 ms late, and a blackout forgets just the last writes. It would narrow the bug, and changes the state directory's format |
| Sync such a note before the edit | That would mend it. It puts a sync of the state directory before the first write to each of about a hundred pages, after every checkpoint and flush |

None was built or measured. Without the last, the evidence is the same for both causes, and keeping the primary is the smaller harm.

## Test

`tests/known_issues/loss/lost-write-on-a-known-page-stops-the-roll-forward.py` shows it with real processes. With the forgotten write on an ordinary page, the other comes back.
