# A long refusal of a sound object fails reads

**Found by** a model, by reading its own [fix](outage-of-part-of-the-store-fails-live-reads.md). **State:** fixed but for a limit.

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

None was built at first. The error says that the store refuses the object "for now".

## Fix

The third option was judged by MinIO alone. That its code says nothing does not make every code say nothing: `SlowDown`, `ServiceUnavailable` and the status 429 are how S3 asks for a retry.
A refusal in those words is now waited out like an outage, for an hour, by `restore`, `serve` and the other readers. Any other lasting refusal is damage as before, so rot on MinIO still exits with 6 after 20 s.

Nodes do not wait. To them a refused base means storing the data again, and a refused pack means rebuilding it, and both are better than an hour without shipping.

## What is left

| Case | Result |
| --- | --- |
| A store gives the same code for rot as for disks that are away, as MinIO does | It counts as damage, by the argument above |
| A store says that it is busy of a rotten object. None is known, but no release of MinIO before `SlowDownRead` was tried | The reader warns each minute, and exits with 6 after an hour |

## Tests

`AReaderWaitsForAnObjectThatIsBusyButNotForARottenOne`, and `tests/known_issues/fixed/long-refusal-of-a-sound-object-fails-reads.py`.
