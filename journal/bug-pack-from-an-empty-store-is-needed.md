# History came to need a pack that an empty store had taken

The simulator found it, in one of 1,258 seeds with absent objects, after [the fix of the roster](bug-roster-makes-an-empty-bucket-pass-for-ours.md). It is open, and has not been shown on real processes.

## How it shows

`scripts/simulate --seed 5151 -vv`, at the commit "Narrow the simulator's excuse for an unseen outside write".

| Second | |
| --- | --- |
| 2.4 to 2.8 | The store runs without its disk. It takes three packs and a segment, which are then gone |
| 3.1 | Other objects are away for some seconds, among them the newest catalogue |
| 3.2 | The same leader stores two more packs. Its commit is refused for want of that catalogue |
| 5.1 | It stores a segment and a pack. At 5.5 another node takes the group, and ships on |
| 21 | With no fault left, a collection finds one of those three packs missing |

Every restore of that run was exact, `latest` too. We do not know which points need the pack.

## Cause

Not traced. A commit looks for its own objects and for the bases that it names, so our guess is that one reached the lost pack through a base that was there, without naming it.
The next step is to print each commit's referents in that run.
