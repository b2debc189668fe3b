# A paused host's pause stays unproven

**Found by** seed 239 of the simulator, at `bab7cc61`. **State:** open.

## How it showed

| Time | What happened |
| --- | --- |
| 2.73 s | The last write of one of a `gap` group's three hosts was saved |
| 3.06 s | That host stood still for 1.58 s, clocks and all, as in a live migration. The others wrote on |
| 4.67 s | It vouched again, and said that it had been away. The log left 2.731 to 4.666 s unproven for good |
| 4.94 s | Two waits for shipping, asked at 2.98 and 3.29 s, were answered with the newest exact point, 2.731 s |
| 6.56 s | `latest` from the store was that point. The judge wanted one from after the waits were asked |

The stretches were printed from the published catalogue and the log, and were the same in both.

## Cause

A host that has stood still for over 500 ms may be a snapshot of one that went on alone, so it cannot speak for that time. This host had not, so those moments were sound.

No bytes were wrong, and the wait said how far it had come. By reading, `varve wait --shipped` asks again until an exact point has the writes. The judge takes an earlier answer only beside a splitter's stop or start, and knows nothing of a host's pause.

## Options

None is built. A splitter goes alone only after its `--max-stall`, here 3.5 s, so a shorter silence could be called exact if no bypass can have begun in it. In this seed bypasses were allowed, but none took effect until 6.89 s.

## Test

None. By `b847d49c` the seed had gone another way.
