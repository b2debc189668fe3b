# A rebuilt pack went to an empty store, and a sound one was deleted

**Found by** a model that reviewed the code, and shown in the simulated world. **State:** fixed.

## How it showed

A pack was away for a while, so `check` rebuilt it from the journals. A second pack, which was sound, copied from its folded text, and so had to be stored again too. That upload went to a store that was running without its disk.
The disk came back, and the rebuild deleted the second pack's old version. When the first pack returned, a point that had been whole could no longer be restored.

## Cause

[Hollowing had the same bug](hollowed-pack-goes-to-an-empty-store.md). The rebuild was left out of its fix, in the wrong belief that it deletes only what is damaged or missing.

## The fix

Both now delete through `delete_replaced`, once [one listing has shown both versions](../whose-bucket.md#replacing-a-pack). At first they looked for the old one and then for the new, which a store that lost its disk twice could pass.

If either version is missing, the whole check fails. To go on would store the lost pack with holes that the second still copies from. To report the rebuild as impossible would put the damage on record as tried.

## Test and cost

`Rebuild.AVersionThatWentToAnEmptyStoreReplacesNothing`, which loses the pack without the fix. `Rebuild.LosesNothingHoweverOftenTheStoreLosesAndRegainsItsDisk` shows the second loss. One LIST for each version that a rebuild deletes.
The version that went astray stays allotted, so the next rebuild takes the one after it.
