# A primary that lost its cache without a reboot lost saved writes while the store was down

Found by a model tester that checked its record of clients' requests.

## How it showed

A primary's file system shut down and was mounted again in the same boot, so it lacked its unflushed writes. The splitter started while the store was silent, and the journals had the newest records, but not all since the checkpoint.
It said that its primary "was changed while no splitter ran", rolled nothing forward, and copied it. The export and `latest` then lacked saved writes, on 4 of 4 volumes.

## Cause

As a last resort, a start in the same boot rolled forward from the last look, and trusted the cache for all before it. A sampled page that was missing was then taken for another program's work. [Starting alone](../rolling-forward.md#what-is-left) had once made the same assumption.

## Options

| Option | |
| --- | --- |
| Wait for the store only if a sampled page is missing | The tester's proposal. The sample has 48 pages, and a cache that was partly written back can have those and lack others |
| **Roll forward only from what was durable: the checkpoint, or the last flush** | Built |

## Cost

After a mere kill too, a start now waits for a silent store if the journals have given up its unflushed writes, as the manual says of a power cut. If history is damaged there, it needs `--supersede`.

## Test

`RollForward.APrimaryThatLostItsCacheWaitsForTheStoreThoughTheJournalsHaveAllSinceTheLastLook`.
