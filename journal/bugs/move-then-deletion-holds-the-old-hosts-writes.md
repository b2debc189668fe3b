# A move and then a deletion hold the old host's writes

**Found by** a model tester, from [a lead](../leads.md#by-reading). **State:** fixed.

## How it showed

While a `slow` group's host was paused, its volume was moved away, and the group deleted. Once the host woke, its writes waited for ever, and its log said that the nodes could not be reached or were full.
The manual promises I/O errors once the splitter hears of a move. `varve bypass` freed the writes, on a volume that another host may have been running.

## Cause

`was_deleted()` in `node/log/log_service.cc` answers no both if the cluster has lost the group, and if it was deleted with the volume on another host. So `Protection::try_again_after()` waits for the group to come back.

## Fix

The node refuses the question, and says where the volume went. The splitter then fails the volume, as after a move. A splitter of 0.4.0 does the same with that answer.

## Test

`Ending.AHostThatWasDownGetsItsDiskUnlessTheVolumeHadMoved`, which had taken a timeout for the refusal. [The case](../../tests/known_issues/fixed/move-then-deletion-holds-the-old-hosts-writes.py) fails without the fix, and passes with it.
