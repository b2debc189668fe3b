# A long refusal of a sound object fails reads

**Found by** a model, by reading its own [fix](outage-of-part-of-the-store-fails-live-reads.md). **State:** open.

## How it showed

If the store refuses one sound object while others answer, `restore` and `verify` exit with 6 after 20 s, and reads of `serve` fail after 2 minutes.

## Cause

Some stores report rot by refusing the object, so a lasting refusal counts as damage.

## What was tried

We looked for an answer that tells the two apart, and found none. MinIO answers 503 for a rotten object, for ever. A store with one part down answers 503 for a sound one, for a while.
Up to any moment, both may have given the same answers to every request. So a reader that ends at that moment must end alike for both, and one that never ends [hangs on rot](refused-pack-hangs-serve-and-verify.md).

| Option | |
| --- | --- |
| Exit with 3 | A script would try a rotten pack for ever, and the promise that damage exits with 6 would fail on MinIO |
| Wait longer | It moves the threshold, and each rotten pack then costs every restore that long |
| Go by the error's code | MinIO gives `SlowDownRead` both for rot and for disks that are away |

None was built. The error says that the store refuses the object "for now".

## Test

`tests/known_issues/hangs/long-refusal-of-a-sound-object-fails-reads.py` is expected to fail.
