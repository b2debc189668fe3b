# A primary was served without saved writes once its state directory was gone

A model that reviewed the code found it, and a model tester showed it. A host lost power and its state directory. The same primary was taken for a new one, and copied over the saved writes that it lacked.

The log now has a checksum of the primary's identity. If a primary without a note is the one that never detached, the splitter compares it with all that the log has changed since its last checkpoint, and refuses it if any differs.
The refusal names a restore, and `--supersede`. A file that was written later on purpose passes.

Rolling it forward would need no operator. But the manual says to use an empty state directory after a restore, and without a note nothing tells a restore of an earlier point from a power cut. The cost is one read of those ranges, and that such a start needs the store.

`Lineage.APrimaryThatLostSavedWritesWithItsStateDirectoryIsRefusedUntilItHasThem` shows it.
