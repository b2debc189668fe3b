# A rebuild deleted a sound pack that the store only withheld

Found by a model tester of the core. It was never released: two fixes made it together.

## How it showed

The store answered 503 for two packs for under a minute. The end of the first held a deleted group's write, which only the second copied from. `check` rebuilt the first without that end, and deleted the original. A pinned bookmark was lost.

## Cause

[A refused object](rotten-object-is-never-healed.md) became damage, and the rebuild deleted a refused pack, since readers stop at it. But without the directory it [only guesses the pack's length](rebuild-replaces-sound-pack-with-misfit.md).
We had seen that, and left it to a collection to compare the two versions. That works only for a pack that is absent, and so is not deleted.

## The fix

- A pack whose directory the store refuses is not rebuilt. It is named, its bases are held, and the present is healed from the primary.
- A rebuild deletes the old version only if it has read that directory, or finds its bytes damaged. A collection keeps a lower version that is refused.
- A pack without a directory is rebuilt only together with every newly unreadable pack that may copy from it, as one with holes is.

Storing the new version beside a refused one was the other option. Readers ask for the first version first, so it would have healed nothing.

## Test and cost

`Rebuild.NeverDeletesAVersionThatTheStoreOnlyWithholds`. A fresh pack whose end has rotted, on a store that refuses it, is now cured only from a node's copy.

A plain `check` at first missed a pack that was too short, since each directory was sound by itself. It now compares what is wanted of a pack with where that ends, to 128 bytes. The marks may say too much, so it then reads the pieces that may need the pack, and only a failed read is damage.
`ShortPack.IsFoundByACheckThatReadsNoData` shows it. On a sound bucket it costs no request.
