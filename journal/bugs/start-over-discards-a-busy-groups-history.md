# Starting over discarded a busy group's history

Found by a model tester of the core.

## How it showed

A bucket lost its label, its roster and its three newest timeline objects. `adopt` called it empty and started over, and collection deleted a pinned bookmark whose objects were all there.

## Cause

A cluster goes on committing to an emptied bucket for a while, so only an object that is over a minute old shows that history remains. It sampled eight, and dated all layers and pages by the newest checkpoint. In a busy group none looked old.

## The fix

It now looks at the segments and layers of every span that it can reach, each with its own time. That is not enough if the page that lists the old spans is among the lost. So there is a second sign, which needs no clock:
an emptied bucket has only what was stored last, so an object that is there while a *later* one of its group is missing shows that it was not emptied.

The store's own times of writing were the other option. A bucket that was copied has only new ones.

## Test and cost

`StartOver.KeepsTheOldHistoryOfABusyGroupThatHasLostItsNewestObjects`. On an emptied bucket it makes one request for each page, and for each object of the open span. Otherwise it stops at the first old object.
