# Varve erased a locked base that a thief had only hidden

Found by a model tester in the first check of 0.2.0.

## How it showed

With the store's keys alone, hide the ledger and one base. The pass over the locks took that base for garbage, stopped renewing it, and erased it. `status` showed nothing.

## Cause

As for [an absent base](absent-base-loses-its-bases.md), it was left out of the table. There was a second hole. The pass refused to call anything garbage if an object was lost, but packs
count as lost only in the proof, which a pass does not run. So hiding a delta, its base and the ledger would have done too.

## The fix

Absent bases are entered, and so are needed. If the mark meets anything that it cannot read, nothing is garbage, until a collection has either proved it dead or made a hold for it. From then on what the hold keeps is needed.
Our first form never looked at the hold. One lost pack under a pinned bookmark would then have kept all new garbage locked for ever.

## Test and cost

`test_a_hidden_base_keeps_its_lock_though_the_ledger_is_hidden_too`, which fails on 0.2.0. Its first form failed with the fix too, rightly: the check healed the present from the primary, and the base expired. It now pins a bookmark.
After the ledger is lost, a pass that comes before the next collection may leave garbage locked for a third of a period more.
