# A lost write on a known page stops the roll forward

**Found by** a model that traced a seed of the simulator, from a wrong reason in its log. **State:** fixed in 0.4.0.

## How it shows

Every journal forgets a volume's last writes, and its host loses power too. The primary should then [get back every write that the log still has](../../docs/failures.md).
It gets none, if one of the forgotten writes had reached the primary's disk, on a page that the start checks, and the log has no other write there since the checkpoint.
The splitter says that its primary "was changed while no splitter ran", and copies it inside a gap.

The application sees what a power cut leaves on any disk: all that it flushed, and some of the rest.

## Cause

`Proof::judge` takes a known page that has changed, and that the log does not explain, for another program's work. The tests of that promise kept away from the sampled pages.

## Options

| Option | |
| --- | --- |
| Disregard such pages when the note shows that the log has lost writes | A site that has lost its cluster is just where someone mounts a primary directly, and the superblock is then a device's only evidence. That would overwrite flushed writes to bring back unflushed ones |
| The same for a file whose time is no later than the splitter's end | That end is known only to within a checkpoint, 10 s, in which a virtual machine can reboot and mount it. It does nothing for devices |
| Roll forward only over pages that are provably older | A file system that was mounted meanwhile is corrupted by that too |
| Note which known pages have been edited, with the tally | A superblock that a lost write had touched would then no longer show a mount |
| Sync such a note before the edit | That would mend it. It puts a sync of the state directory before the first write to each of about a hundred pages, after every checkpoint and flush |
| **Note what the splitter's own edits have left on known pages** | Built, as `OwnPages`. It excuses only those very bytes, so another program's write still shows |

Each look reads the known pages that were edited since the one before, and keeps up to 48 checksums. A flush or a checkpoint drops them, since an earlier version would then show that the primary has gone back.
They count only when the state directory shows that the log has lost saved writes. The other options were not built.

## Cost, and what is left

The look has one more field. It is synced, at most once a second, when that field changes. No write waits for it.

The bug stays if the page's bytes on the disk are ones that no synced look has seen: the write reached the disk, unflushed, within about a second of the power cut, or between two looks and was then written over in the cache.
Only a sync before each such write would close that. Without it the evidence is the same for both causes, and keeping the primary is the smaller harm.

## Tests

`Blackout.ALostWriteOnAKnownPageDoesNotStopTheRollForward` and `Blackout.ButAnothersWriteOnThatPageDoes`. `KnownIssue.LostWriteOnAKnownPageStopsTheRollForward` shows what is left.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), and need not: the primary has every acknowledged write, so there is no roll forward to stop. `OwnPages` is gone. The test is `Blackout.AWriteThatEveryCopyLostIsKeptAndIsAGapThoughItWasNotFlushed`.
