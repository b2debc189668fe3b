# Reading back before the journals let go

A design review found that nothing decoded a pack or a segment before its writes were released. One mistake in the reducer would have lost data in silence, until a restore.

## New packs

A piece copies from other packs, which only the store has in their stored form.

| Option | |
| --- | --- |
| Read each piece through the store | A database's batch leans on nearly every older frame. It would download far more than it uploads |
| Take the host's bytes for what a copy gives | Blind to a wrong match, the likeliest mistake |
| Look a base up in the cache by its stored address | A frame and several slices may claim one address, each with other parts unknown. False alarms |
| **Open the finished object with the readers' code, and take each copy from the cached frame that it was matched with, once its address is seen to agree** | Built |

That ties the stored bytes to each piece's checksum. The batcher then ties the pieces, in order, to the record and to the checksum that its host made. So a batch keeps its writes, and its view of the cache, until it has been read back.
The cache still vouches for itself: a slice that named the wrong place in the store from the start would pass. So every ten minutes each node reads one new piece through the store, before its commit (`node/ship/spot_check.cc`). That finds a mistake that is common, and `check --read-data` and drills find a rare one.

A wrong batch is not uploaded. Its windows are taken again, and for a minute the node stores writes without copies, folds or sorting. If that is wrong too, shipping stops and the journals keep the writes.

## Segments, hollowed packs and rebuilt ones

A segment's changes are compared with their records, and its sealed bytes are decoded and compared with the changes. So is each leaf of a checkpoint with its extents. Nothing yet compares a checkpoint's map with a second replay of its segments.

Hollowing compared frames by the same trace that had chosen their bytes, and never opened its new directory. It now opens the finished object, and reads each needed range from both versions with the readers' code.
Bytes of bases are made up from their addresses, so none is fetched. We did not follow copies into the pack's other frames: marks are rounded outward, and the rounded bytes may rightly copy from dead ones.
A pack that is rebuilt from the journals has each piece read back.

## Cost

MB for each CPU second in `reducer-bench` at effort 4, on made-up streams. These are three runs each of an `-O1` build on a very busy machine, so they are rough. The comparison with the host's checksum is not in them.

| Stream | Before | After |
| --- | --- | --- |
| Pages with small changes | 338 to 401 | 299 to 394 |
| Noise | 107 to 124 | 78 to 109 |
| A gzip file | 5 | 3 |

Folds cost most, since each is refolded once more. The other checks were not measured.

## A net must not hide a bug

Each catch is logged, counted, and shown by `status` as `mistake-caught`. The simulated world fails a run in which one was counted, but only after all its other judges have passed. So a planted bug that fails with that message has lost nothing.

Seven bugs are planted behind the nets. The five in the reducer and the timeline each failed at least two of the first six seeds, all with that message. So did the one in hollowing, in a unit test. The one in a rebuild fails the check that asked for it, before anything is stored.

## Folds in a burst

The runs above said little about the mix of the burst, where a third of the bytes are folds. In a profile of the reducer on that mix the predictors and their writers were a quarter of all samples, and half of that was the second refolding.

Each part of a fold is refolded with a reader's code when it is made, and compared with the host's bytes. The second time can find only three more things: that the fold's content was stored wrongly, that pieces name the wrong bytes of it, and that its parts do not make a whole, as when a predictor keeps something from one part to the next.

| Option | |
| --- | --- |
| Skip folded pieces in a burst | Blind to the first two, which are the matcher's and the likeliest |
| Drop the first refolding | It is also how the writer learns that a block needs no corrections, so nothing is saved |
| Take the host's bytes for a fold's | Blind to the second |
| **Keep what the first refolding gave, under a checksum of the content, and look it up by the content that is read back** | Built, as `ProvedFolds`. It finds the first two. The third is a fault of the code and not of one write, so a sample finds it |

A node that has one batch under way still refolds everything. One with more refolds a frame in 16.

`reducer-bench` on 6.0 GB of the mix, at effort 3 with five batches in flight, twice each, side by side on three cores each of an idle machine:

| | CPU s/GB |
| --- | --- |
| Every frame is refolded | 28.0, 29.0 |
| One in 16 | 24.8, 24.7 |

It holds the folds' bytes once more until their batch is read back, which is about a third of a batch.

Reading whole writes through `PackReader` with spare cores was weighed again, and not built. It needs the bases in their stored form, which is the first option of the first table.
