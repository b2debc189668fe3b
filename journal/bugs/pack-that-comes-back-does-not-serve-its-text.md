# A pack that came back did not serve the text that its rebuilt version lacks

**Found by** the simulator (seed 832 of 27729cde), and the loss below by a model that read the cause. **State:** fixed.

## How it showed

Ten packs were away for two minutes. Once they were back, every check, and the standby, said of a sound pack: "a fold's hints are malformed".

## Cause

A check had rebuilt one of the ten from the journals, without the text of its folds. Another pack copied that text, and could not be rebuilt. So the [old version was kept](one-old-lost-pack-bars-rebuilding-folds.md) once it came back. That was not enough, for two reasons.

1. **Readers did not try it.** They take version 0 first, but of later versions the highest, and the old one had been hollowed. So they got zeros for the text. They try other versions of a piece's bases only if its checksum fails, and this fold failed before it got that far. The moments were refused, but every byte was in the store.
2. **Its bases were swept.** The rebuilt version opens and copies from nothing, so the hold for the lost pack ended, and marking did not see what the old version copies from. If nothing else needed those packs, the copied text was lost for good. The seed did not get this far; the unit test did.

## The fix

A fold that cannot be refolded counts as a wrong piece, for which any base may be at fault. A check then also stops calling a node's identical copy a cure.

While a needed pack may copy from such a rebuilt one, a collection looks for its earlier versions. If none opens, it counts as lost, and the usual hold applies. If one does, all the packs that it reaches are kept whole.
Holding everything in both cases was simpler, but the only way to free that space would have been to give up a version that serves.

## Cost

Each collection downloads those earlier versions. If the old version never comes back, the hold lasts until no needed pack may copy from the rebuilt one, or until `varve gc --accept-loss`.

## Two more holes

If a pack that a returned version reaches was itself away during a collection, its bases were swept. It now counts as lost, like the version itself. A base that was rightly swept long before looks the same, so the hold can last until `varve gc --accept-loss`. That costs space, and never data.

The pass that renews locks took a returned version and its bases for garbage, so a thief who hid them could wait for their locks to end. It now asks the same code as a collection (`node/collect/earlier_versions.cc`).

Our first tests of these passed without the fixes. A returned version 0 is the one that marking reads anyway, and only hidden objects ever lose their locks.

## Tests

`Rebuild.AHollowedPackThatComesBackServesTheTextThatItsRebuiltVersionLacks`, `TheBasesOfAVersionThatMayComeBackAreKept`, `TheBasesOfAnAbsentBaseOfAVersionThatCameBackAreKept` and `AVersionThatCameBackStaysLockedAndSoDoItsBases`. Each failed without its part of the fix.
