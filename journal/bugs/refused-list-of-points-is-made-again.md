# A refused list of points is made again from the policy

**Found by** a model, by reading its own [fix](outage-of-part-of-the-store-fails-live-reads.md).

## How it showed

If the store keeps refusing a sound list of points and its copy, or a sound segment, healing may drop points.

## Cause

`mend_now` takes a lasting refusal for damage, and `load_copy_of_points` takes a refused copy for none.

## The fix

A list is worked out anew only once it and its copy are absent or provably damaged. While either is only refused, the list stays, shipping and the rest of the mending go on, and `check` says to delete them if the store never sends them again.
A list that is refused while its copy can be read is still replaced at once, since that is exact.

We could not make a refused segment drop a point. Its span is closed as it is, with a fallback where one is needed, and a hold keeps what it names. `Refused.ASegmentCostsNoPointOnceItIsSentAgain` shows that.

## Tests and cost

`ThinnedPoints.AListThatIsOnlyRefusedIsNotWorkedOutAnewUntilItIsDeleted` lost a point before. A group whose list has rotted on MinIO before it was copied is not thinned until someone deletes that object.
