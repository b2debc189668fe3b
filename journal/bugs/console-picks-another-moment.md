# The console picks another moment

**Found by** a model tester of the console. **State:** fixed.

## How it showed

`2027-01-06 06:37:40,500`, or a lower-case `t`, was read in the node's zone, not the browser's. A bookmark's time was shown cut to the second, and pasting it gave other bytes. A slow answer rewrote the address of the page that the user had gone on to.

## Cause

The console had a second parser of times, to add the browser's zone. It knew fewer forms than the node's, and passed the others on as they were.

## Fix

That parser is gone. The console sends its zone's name, and the node's one parser reads the time in it. Widening the console's pattern would have held only until the next change of either.
A group's page shows every time that can be picked in full. An answer is dropped if its page has gone.

## Tests

`test_a_time_means_the_same_however_it_is_typed_or_copied`, in Chromium. An older test now expects the node's words for a time that the clocks repeated.

## Cost

The API has the parameter `zone`, which needs `tzdata` on the nodes.
