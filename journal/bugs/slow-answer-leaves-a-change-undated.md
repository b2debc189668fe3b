# A slow answer leaves a change undated

The simulator found it, in one of 70,000 seeds: 14637 at `60873e5f`. It is fixed in 0.4.0.

## How it shows

A file is changed after its splitter has stopped cleanly. The gap should begin at the file's change time, and begins only when the next splitter has attached.
The moments in between have every saved write. They restore with a warning, as suspect, where they should be refused.

## Cause

`Proof::clock_jump` compares the host's clock of now with the log's time in the answer to the attachment. An answer that was over 2 s on its way looks like a jump of the host's clock, and the file's time is then not trusted.
In the seed the nodes lost packets, and the clocks seemed 2,362 ms apart.

## Options

| | |
| --- | --- |
| Allow more than 2 s | A real jump of that size would then misdate the gap, and take back good points |
| Read the host's clock before the request too, and count only a jump that is outside both readings | Likely right. It has to tell how far off the date can then be, and it changes `is_modified_late` too. Not tried |

## Test

`KnownIssue.SlowAnswerLeavesAChangeUndated` is expected to fail. It also checks that the moment is at least suspect.

## In 0.4.0

The second option is built. The log's time in the answer is from somewhere between the request and now, so only a jump outside those two readings counts. If the clock has truly jumped too, the date is wrong by at most the answer's delay and 2 s, and the moments that it misses are suspect. The test is `Proof.AChangeIsDatedThoughTheNodesAnswerSlowly`.
