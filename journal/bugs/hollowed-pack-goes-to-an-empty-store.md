# A hollowed pack went to an empty store, and the old one was deleted

**Found by** the simulator, in one seed of several thousand, and a model that followed it up. **State:** fixed.

## How it showed

The seed said only that a key was written twice. A node had uploaded a pack's hollowed version just after the store lost its disk. The store came back without it, and a later collection used the same key again.

Reading on from there showed worse. If the disk is back by the time that the node deletes the old version, no version is left, and a pinned bookmark exits with 6.

## Cause

An upload that succeeded was taken for an object that is stored (`PackQueue::hollow`). Shipping had been cured of that, and hollowing had not. It confirms the bucket, but before the upload.

## Options

| Option | |
| --- | --- |
| Confirm the label after the upload | The disk may be back by then, with its label and without the upload |
| Look for the new version | The empty store has it too |
| Leave the old version to the next collection, which reads the new one first | Safe, but each hollowed pack is downloaded once more, and frees nothing until then |
| **Look for the old version, and then for the new** | The first shows that the disk is back, and the second that it has the upload |

If either is missing, nothing is deleted, and the version stays allotted, so its key is not used again. To pass both looks wrongly, the store must lose its disk a second time between them, and still have what it took the first time.

A rebuild also deletes after an upload. It was first left as it was, and [had the same bug](rebuilt-pack-goes-to-an-empty-store.md).

## The second fix

The old version is now deleted only once [one listing has shown both](../whose-bucket.md#replacing-a-pack), which no change of disk can fake.

## Tests

`PackQueue.AVersionThatWentToAnEmptyStoreReplacesNothing`, and `PackQueue.LosesNothingHoweverOftenTheStoreLosesAndRegainsItsDisk`, which tries every way in which the disk can come and go over the four requests after the upload.

The earlier test of what was left stood in for those changes of disk by erasing the new version as the old one was deleted. That is another fault: a store that destroys the only copy, which it could as well do a moment later. No design survives it with one bucket.
