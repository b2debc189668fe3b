# A frozen bookmark skips a splitter that is being replaced

**Found by** a model tester who checked a record of requests under faults. **State:** fixed.

## How it showed

`bookmark create --freeze` began during another host's `protect --replace`, and exited with 0. That host was never frozen, and the bookmark had its application in the middle of an update.

## Cause

The hosts to freeze were listed once, as those that were attached. A splitter detaches for a handover, while its application runs on.

## Options

| Option | |
| --- | --- |
| Compare the list with the state at the bookmark's time | Needed, for a host that starts meanwhile. Alone it fails if the other hosts freeze faster than the handover ends, so that both looks find it detached |
| Refuse while any volume is detached | One host that is switched off would stop the group's frozen bookmarks |
| **Both, but only for a detach that says that it is a handover** | The command waits up to 15 s for the successor |

## Tests

`Freeze.AHostThatIsBeingReplacedIsWaitedForAndFrozen`, `Freeze.AHostThatStartsWhileTheOthersFreezeLeavesNoBookmark`.

## Cost

A frozen bookmark fails if a splitter starts during it, or if both splitters of a handover have died, until one is started.
