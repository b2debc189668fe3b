# A stale guess opens a dispute of clocks

**Found by** the simulator: seed 2813 of `7a430f0c`. **State:** fixed.

## How it showed

One of three nodes stood still for 50 ms, with its clocks, on a network with delays of up to 12 ms. Two nodes answered each other then. Five seconds later a time was reported as shipped, and its restore was refused: "the nodes' clocks stepped or were in dispute". No wrong bytes were served.

## Cause

After one node's clock has stepped in `ClusterClock::compare`, the guess for the other node is stale, there by 3.01 ms. That opens a dispute. In a dispute, an answer so slow that it fits both sides bears out neither, so answers that take over 3 ms cannot end it.

A slow answer is taken to differ only by what its round trip cannot explain. So the guess lay as near to the node's old time as it could, and was kept when that time moved.

## Fix

When a node moves its time to its own clock, it guesses again at each clock that lies nearer to the new time than to the old, and whose last answer allows the new one. A clock that does differ shows at its next answer that is fast enough.

## Test

`Log.ADisputeEndsWhenTheLeadersClockIsMendedThoughAnswersAreSlow`. Only `7a430f0c` replays the seed.
