# A disk that was ahead of history was called stale

A model tester of the fixes found two ways: a device that had written alone in a gap, and one that had been filled and used. Each had lost its state directory, was refused as lacking saved writes, and the advice to restore would have destroyed its newer ones.

[That check](lost-state-directory-drops-saved-writes.md) took "differs" for "lacks". It now asks [the question of a roll forward](roll-forward-over-a-direct-write.md): a byte that the log has not had there since the checkpoint is no power cut's work, so the disk is kept. Passing every host of a
`gap` group would have covered only the first way, and would have let its power cuts through. The proof is by a sample and needs the store, so the refusal now also says that a disk with newer writes needs `--supersede`.

`Lineage.ADeviceWithNewerWritesThanHistoryIsNotStale` shows it.
