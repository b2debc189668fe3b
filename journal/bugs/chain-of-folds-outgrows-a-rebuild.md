# A chain of folds outgrew a rebuild

Found by a model tester of 0.4.0.

## How it showed

Each of 28 packs had a compressed file that repeated rows of the one before. The first was lost, and was not rebuilt.

## Cause

A rebuild held each pack of the chain in memory while it made the next, and gave up at 512 MiB.

## The fix

Past half of that memory, a pack lets go of its writes while it waits, and gathers them again afterwards.

## Tests and cost

`Rebuild.AChainOfCopiesMayBeLongerThanMemory`. Such packs are read from the journals twice, and the rebuild fails if a journal has written over them in between.
