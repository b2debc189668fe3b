# A rebuilt pack did not fit its deltas, and replaced the sound one

Found by a model tester in the first check of 0.2.0.

## How it showed

A pack and another group's segment were both away during one `check`. The pack was stored again from the journals, cut into frames that this group's copies did not fit. Both objects came back, and the next collection deleted the sound pack.

## Cause

A delta names its base as a whole frame. With the directory gone, the rebuild learnt the frames from the packs that it could find, and it ignored what it could not read. It may also end too soon, if the last writes are named only by the lost segment.

## Options

Refusing to rebuild while anything at all is unreadable is safe, but one old loss would then block every later cure, and two packs that are lost together would block each other. So we took the cause away instead:

| Change | Covers |
| --- | --- |
| A read whose base is no longer one frame is split among the frames that hold it | Any misfit, also one that 0.2.0 left, and a reader that has the old directory |
| No rebuild without a directory while a timeline object is newly lost. It is tried again when any object comes back | The pack that ends too soon |
| A pack that is only away is not deleted by the rebuild | A store that hides reads and obeys deletes |
| Collection keeps a first version that is longer than the rebuilt one, and says so | What is left: an object that was on record as lost, and returns |

## Tests and cost

`PackReaderTest.ReadsDeltasOfAPackThatWasCutIntoOtherFrames` and `Rebuild.WaitsForATimelineObjectThatMayNameMoreOfThePack`. A read of sound packs makes no more requests.
If a pack and a timeline object are lost for good at the same time, the pack is no longer rebuilt, though that might have saved other groups' points.
