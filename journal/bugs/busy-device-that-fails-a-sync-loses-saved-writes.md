# A busy device that failed a sync was taken for a restored one

Found by a model tester of the clients. It came with the fix of [a restore after a kill](restore-onto-after-a-kill-is-undone.md), and was never released.

## How it showed

An 8 MiB device took 10 MiB of writes between two checkpoints. The write-back of an acknowledged write failed, and the splitter stopped. The next start kept the device as it was, and `latest` lacked 64 saved blocks, in 2 of 2 runs.

## Cause

A device that had counted as many sectors as it has was taken for restored, if it lacked unflushed pages. The count included the splitter's own writes.

## Options

| Option | |
| --- | --- |
| Note a failed sync | The write-back may fail after a kill |
| Subtract the splitter's own writes | They are known only roughly, as the cache merges them, and a restore adds no more than the size |
| Drop the count, and rely on [the device's mark](restore-onto-a-thin-device-is-undone.md) | A restore by another user than root, or with `dd`, would be undone again |
| Use the count only if the splitter had written under a quarter of the size | Built first. It [missed `dd`](device-put-back-with-dd-is-rolled-forward-over.md) after a large trim. And writes after the last look were not in the sum, so three quarters of a device within that tenth of a second still misled |
| **Count from the last look, which bounds what the splitter can still add** | Built, and [told there](device-put-back-with-dd-is-rolled-forward-over.md). The bound is noted before each quarter of the size is edited, so it cannot lag by more. A later start that has attached may have rolled forward, so then the count is not used |

## Tests

`RestoredOnto.ADeviceThatItsOwnSplitterHasWrittenAllOverIsRolledForward` and `RestoredOnto.NorDoesADeviceThatIsWrittenAllOverBetweenTwoLooksPassForRestored`.
