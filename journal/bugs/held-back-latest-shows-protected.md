# A group shows as protected while its `latest` is held back

**Found by** a model, while it checked the tests that had changed. **State:** fixed in part.

## How it showed

After a splitter stops together with its nodes, `latest` lacks new saved writes until the whole primary is compared, while `status` says `protected`.

## Cause

Moments during that comparison are [refused](../exact-or-refused.md), but the group's state and `wait --protected` do not count that.

## Fix

The cause `comparing` gives the group and the volume the state `in-doubt`. `wait --shipped` waits for the comparison's end.
We first made `wait --protected` wait for it too, and took that back. That command is promised to end once first copies and gaps are over, and a comparison cannot end while the store is down. The capture of the fixtures, which does just that, timed out.
Scheduled bookmarks go on, since they are exact once the comparison has found nothing.

## Test

`Diagnosis.AComparisonThatHoldsLatestBackIsNotCalledProtected`.

## A comparison that outlasted a test

One of eight runs of the promise checker under AddressSanitizer, at a load of 250, ended with `wait --shipped` timing out. Everything had been killed, and a node was deafened 11 s later. Eight volumes were compared within 90 s. The ninth had not been after 277 s, with no line in any log. It had 4,281 overwritten ranges to check, most at a position of their own. We have not established whether it was slow or stuck.

## Wider than we thought

In a `gap` group, the second checker found the time that `wait --protected` prints refused for good, also after a splitter's kill alone. And under AddressSanitizer, with steady writes and a load near 200, comparisons of 4 MiB took from 10 s to over 155 s.
