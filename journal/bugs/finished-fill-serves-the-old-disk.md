# A finished fill served the volume's damaged old disk

Found by a model tester of the clients.

## How it showed

A fill ended before its application had written. At the next run its path led to the old disk, and 3,072 damaged pages of 4,096 were served as the good bookmark, in 2 of 2 runs.

## Cause

Without a sample of a client's write, any one sample of the moment was taken for proof. The old disk nearly always has one.

## Options

| Option | |
| --- | --- |
| Require all 32 samples of the moment | Small damage would pass |
| Compare the whole disk with the moment | It downloads the volume again, and the moment may have expired |
| **Let the moment's samples only speak against a disk** | Built. Proof is [the same identity or lasting name](unwritten-fill-overwrites-another-disk.md), or a client's write that the moment lacks |

The samples proved too few for an old disk that has all of a replayed log, so such a disk is now [compared whole](finished-fill-takes-the-damaged-old-disk-after-a-replay.md).

## Cost and test

A copy of a finished target that no client has written needs an answer at a terminal. `test_a_fill_that_no_client_has_written_takes_no_other_disk`.
