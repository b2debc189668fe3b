# A power cut was taken for an outside change

The simulator found it in one seed, once a model had ended the judge's excuse for any host that had ever been meddled with. It is open, and has not been shown on real processes.

## How it shows

`scripts/simulate --seed 1311 -vv`, at the commit "Narrow the simulator's excuse for an unseen outside write". The volume is a device, in a `gap` group with a retention of seconds.

| Second | |
| --- | --- |
| 4.8 | Another program writes 28 bytes without a trace |
| 5.2 | The splitter is killed. Its next start finds a change, and copies the volume |
| 5.56 | Four more writes are acknowledged, and not flushed |
| 5.58 | The host and two nodes lose power |
| 11.0 | The start says that the primary was changed again, though nobody has touched it. It is kept as it is, without saved writes |

## Cause

Not traced. The start's search met no jump of the log. Our guess is `ForeignBytes::read`, which takes a whole version of a page even if history calls it inexact, as it may after thinning.
The page's bytes from before the power cut would then be in no version that it knows. The next step is to print which evidence objects.
