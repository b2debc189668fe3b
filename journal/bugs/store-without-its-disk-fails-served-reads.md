# A store without its disk failed served reads

Found by a model tester of 0.4.0.

## How it showed

MinIO ran for 15 s on an empty folder, and every read of `varve serve` got an I/O error.

## Cause

It answers NoSuchBucket, which counted as a wrong setting, and so as final.

## The fix

Once the bucket has answered a process, its settings are right. After that no failure of a read is final but a denial or [an object's refusal](../store-answers.md). The same holds for a reader that goes through the nodes.

## Tests and cost

`S3QuirksTest.ABucketThatWasThereIsOnlyAway`, and the case on MinIO. A restore whose bucket is deleted under it waits as in an outage.
