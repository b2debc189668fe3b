# A sound pack can bar a lost one's rebuild

**Found by** a model, by reading its own [fix](one-old-lost-pack-bars-rebuilding-folds.md). **State:** fixed.

## How it showed

A lost pack of compressed data is not rebuilt from the journals if a sound pack copies from it, and no journal has that one's writes.

## Cause

The rebuild must serve every pack that copies from the lost one's unfolded text, and needs those packs' writes for that.

## The fix

If no version of the lost pack can be read, what the other pack copies from it is lost already. So it is rebuilt all the same, and etcd notes that its old version is needed if it comes back.
The rebuilt pack opens, so that loss would now hide from a check that reads no data. Each check therefore rebuilds the pieces that may lean on such a pack. It names the one that fails, and heals the present from the primary.
A node's copy of that pack is no longer called a cure: it has the same bytes.

Unfolding the writes again would bring the text back, and was not built. A deflate stream's folds depend on earlier batches and on the work that was spare then, so the text would not land in the same places.

## A pack that is only partly rotten

At first such a pack was not rebuilt: its sound frames may hold the text, and replacing it would lose that. It is now rebuilt too, and the rotten version is not deleted. Readers already try each version.

Copying the sound text into the new version would have let the old one go. But a frame that fails as a whole can still have sound strips, and a base can give zeros that no checksum covers. Keeping the object loses nothing.

A rotten first version is what checks read, so they go on naming it, with only the points that no version serves. It is not rebuilt again while a sound later version stands.

## Tests

`Rebuild.APackThatCopiesTextAndCannotBeRebuiltBarsNothingAndIsNamed` and `Rebuild.APartlyRottenPackIsRebuiltThoughOneThatCopiesItsTextCannotBe`.
