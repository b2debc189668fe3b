# The fault model claims too much

**Found by** a model tester, who compared [the fault model](../../docs/failures.md#the-fault-model) with this journal. **State:** open.

## How it showed

It lists as survived one damaged copy together with a power cut, uploads that are replayed to a store without its disk, and a pack that is lost while a journal has its writes. The first can open a gap. The second needs multipart uploads. The third does not hold after thinning.

## Cause

The second is [a bug of its own](store-without-multipart-ships-to-the-wrong-disk.md). The others were not traced again.

## What was tried

No fix has been tried.

## Test

That bug's case shows the second. The others have none.
