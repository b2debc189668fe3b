# `adopt --as-of` took a much older history, and hid the rest

Found by a model tester in the first check of 0.2.0.

## How it showed

On a bucket with versions and no lock, a collection had erased the catalogues of time T. `adopt --as-of T` took a far older round-numbered one, exited with 0, and hid all that came later.

## Cause

It is that of [the dropped group](adopt-drops-group-whose-catalogues-are-away.md): adoption ignored the sign that a later catalogue is missing. Reading on, we found that packs fare no better. A pack that was hollowed after T has lost its first version,
and putting the bucket back hides the only other.

## The fix

Before anything changes, adoption runs the same check as `check --from-store --as-of`, without reading data. Any loss is refused with 6, unless `--accept-loss` names that group. If the past has lost its roster too, the present one supplies the names.

Keeping the later versions of hollowed packs visible was the other option. It would save the points that are still retained, but those that have expired since would be listed as restorable, and fail.

## Test and cost

`test_a_past_that_has_lost_objects_is_adopted_only_if_that_is_accepted`, for catalogues and for packs. Both fail on 0.2.0.
The check reads every timeline, and takes a listing and a read for each pack, on one node. That about triples the requests of such an adoption. We did not time it on a large bucket.
