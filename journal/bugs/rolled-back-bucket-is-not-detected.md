# The kit did not notice a bucket that was put back

Found by a model tester, in [an earlier entry](returned-copy-hides-a-lost-catalogue.md). The manual said that tampering is detected. **State:** fixed in part, and in part [a limit](#a-second-models-check).

## How it showed

Whoever had the store's keys made a versioned bucket as it was at an earlier moment. The kit's `latest` was then old, with no warning, though the bucket's versions still showed the later history.

## Cause

A reader with only the kit remembers nothing, and did not look at a versioned bucket's hidden versions.

## Fix

A search for the newest catalogue now lists the versions of the six keys of which one follows it. If one is hidden, authenticates, is of the same group and is newer than the last owner's label, the catalogue counts as not the newest. So `latest` is refused with 6, `adopt` wants `--accept-loss`, and `--as-of` reads the later history.

Listing the whole folder would be one request, but a locked bucket has a period's worth of versions there. Our first rule compared the hidden catalogue's date with the shown one's, which fails as soon as the shown one was collected and stored again.

## Tests and cost

`HiddenHistory.ABucketThatWasPutBackDoesNotPassForWhole`, and the case. Six small listings in each round of a search, beside its reads. A store that does not answer them within 10 s is read without, with a warning.

## What is left

If the bucket keeps no versions, or the later ones were deleted too, it holds exactly the bytes that it held at that earlier moment. The kit has not changed either, so a reader has the same inputs as it had then, when that answer was right. Only something that remembers can tell: the cluster, a standby or a mirror. Object Lock keeps the later versions for half a period at least.

## A second model's check

**The proof holds for a bucket that keeps no later versions, which may be called a limit.** An old `latest` is no evidence, since the kit is for a site that died at any time. The objects' dates are none either:
deleting the later ones changes no date, and a bucket that was copied has new ones. A reader that remembered its last answer would help only on a machine that had read before.

It does not hold where the versions exist and the reader fails to see them, so that stays a bug. After a listing of over 10 s the reader knows that it has not looked, and serves with a warning. If its keys may not list or read versions, it says so only in a debug line.
Either could be refused on a bucket that is known to be versioned. The cost is that a recovery would need listings, or consent.
