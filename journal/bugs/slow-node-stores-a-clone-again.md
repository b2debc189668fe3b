# A slow node stores a clone again

**Found by** `test_a_clone_shares_its_sources_packs_and_outlives_it`, which failed now and then beside other work. **State:** fixed.

## How it showed

A clone of 24 MiB cost 4 MB or more in the store. Eight runs on two cores showed it once.

## Cause

Prints in the reducer showed a lender that took over 3 s, and then a round of borrowing that ended after 3 s with five of six frames. Its answers were still coming.

Reading found a second way. Once a peer had lent any slice, none of its frames was borrowed from the store. But a lender leaves out what its disk has not written yet or cannot read in time, and one of several calls can fail.

## Fix

A round of borrowing ends when nothing has arrived for 3 s, or after 20 s. A lender says whether its loan is whole, and only a whole one spares the store.

We thought of comparing the bytes lent with the bytes that the index expects. That estimate was off by a fifth in the prints, so it cannot tell.

## Test and cost

`BorrowTest.DuplicatesAreAwaitedWhileAnswersComeAndNoLonger` and `PeerCachesTest.WhatALenderLeavesOutIsBorrowedFromTheStore`.

A batch that is mostly other nodes' duplicates can now wait 20 s for a slow store, where it waited 3 s and then uploaded them to that store. A node that gets no processor for 3 s still stores such data again.
