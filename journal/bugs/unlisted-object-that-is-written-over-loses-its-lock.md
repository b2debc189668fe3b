# An unlisted object that is written over loses its lock

**Found by** a model, by reading, beside [the fix for a hidden one](backdated-markers-defeat-as-of.md#unlisted-and-hidden). **State:** open.

## How it showed

A thief with the store's keys stores an object named `packs`, so that MinIO lists no pack, and writes over a pack. The pass over locks then renews the thief's version, and not Varve's under it. It fails, and `status` says `locks-not-renewed`. While the stray object is there, `--as-of` cannot find Varve's version either.

## Cause

A version is locked and read by its id. Only its upload and a listing give that, and Varve keeps neither.

## What was tried

Nothing has been built.

| Option | |
| --- | --- |
| Delete the stray object, or the thief's version | The thief can lock both |
| Keep each upload's id | It must be saved by the commit that names the object, and kept for as long as the object, where no thief can hide it. For 30 million objects that is over a gigabyte, which etcd cannot hold. A reader with only the kit would still lack it |
| Keys without a slash, at the top of the bucket | No stray object could hide those. It is a change of every key, and ends prefixes |

## Test

`KnownIssue.AnUnlistedObjectThatIsWrittenOverLosesItsLock`.
