# A fill refuses an exact copy of its target once its sampled write has been discarded

**Found by** a model tester of the hosts. **State:** fixed.

## How it shows

An application writes two blocks within a second, and trims the first. The fill is killed, and run again on a copy of its target. The copy has the second write, every sum and the stamps, and is refused, in 2 of 2 runs.
Nothing is lost, and at a terminal the fill asks.

## Cause

`Filling::note_change` samples one write a second, and a zeroing that covers a sample leaves none in its place. `recognise` takes a copy only if it holds a sample, and decides that before the stamps are read.

## Options

| Option | |
| --- | --- |
| Sample the zeroing | Any blank disk has those bytes |
| Sample every write | Each would wait for the plan to be saved |
| **Let the sums prove the writes, if every changed page has one** | Built. A copy that was taken earlier in the fill has the stamps too, but fails a sum. Sums may have been dropped for want of room, so they are held against the log of changes. The stamps, or else the comparison with the moment, then prove the rest as for any copy |

## Test

`test_a_copy_passes_though_its_sampled_writes_were_trimmed`, which also offers an earlier copy, a blank disk and a stranger.
