# A commit left out a pack that it was read through

Found by a first group of model testers and reviewers of 0.2.0.

## How it showed

With no fault, `wait --shipped` succeeded and a pinned bookmark did not restore. Pack B held a file as differences from pack C. A new
batch copied the same file from B, and had a gzip file beside it. The commit named B and not C. So it neither waited for C, nor was
refused when a collection condemned C, and the collection deleted it.

## The cause

The packs that a batch leans on were listed after each frame was built, by walking the bases that were still in the memory cache. That is
right if nothing leaves the cache between comparing the bytes and the walk, because a byte whose base has left never compares equal.
It held until batches with folds began to compare their blocks early, on several cores, before their first frame. Beginning a frame pushes the
oldest frames out. An early match into B stayed valid, as B was still there, and the walk passed over C in silence.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Evict nothing during a batch | The cache would pass `node.cache_size` by a batch and its unfolded text: up to 128 + 256 MiB by default |
| Have each frame remember the packs of all its bases | It would name packs that are rightly swept, and the commit would be refused for ever |
| Name the pack of every frame that is evicted in mid-batch | Safe, but the oldest packs are the likeliest to be condemned, so it makes refusals for nothing |
| Walk every copy down to its literals in the builder | Exact, but it reads each match twice on the one core that matches |
| **Walk from the sources of the early matches before the first frame is begun** | One more walk for each batch with folds |

The other places where bytes are compared were read for the same mistake. Ordinary matches are made and listed within one frame, during which
nothing leaves. `forget()` waits until the batch is matched. A slice whose base has left marks those bytes as unknown.

## The test

`Folds.ABatchNamesTheBaseOfItsBaseThoughThatLeavesTheCacheMeanwhile` tries nine sizes of cache, and reads each batch from a bucket that has
only the packs that the batch named. Without the fix it fails with "missing from the store".

## The cost

A commit may name a pack of an early match that a better one replaced. If that pack is condemned, the batch is reduced once more. No format changed.
A bucket that 0.2.0 harmed this way has a base missing, which `varve check --read-data` finds.
