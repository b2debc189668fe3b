# Slowing hosts

## The problem

When journals fill, loud groups must be held to what the uplink drains, smoothly, and quiet groups must not wait. Journals
are freed in steps of a whole shipped batch, so the signal is a staircase. Leaders on different nodes fill one journal,
and no node knows the drain rate of all of them.

## Options

- **Stop at a threshold.** Every step of the staircase becomes a stall and a rush. Not built.
- **Measure the drain rate and divide it.** We first dismissed it: it seemed to need agreement between leaders, and an
  estimate that is wrong whenever the reduction changes. Built second, and kept.
- **A delay for each write that grows with fullness**, as ZFS does. It delays the quiet group's writes too, and a host
  with a deep queue escapes it. Not built.
- **One rate limit for every group, as a function of fullness.** No agreement is needed: the fullness settles where the
  groups above the limit together write the drain rate, and the others never wait. That is max-min fairness. Built first
  (up to `e40e30e`).

## The limit as a function of fullness

The limit was 20 MB/s × (top − f) / (f − 0.6), on a fullness f averaged over 4 s.

The first version had top = 0.9, and stopped loud groups outright at 0.88. In the simulator (128 MiB journals, drained at
4 MB/s in 8 MiB steps) the fullness settled near 0.85, the steps carried it over the stop, and the loud host's longest
wait was 252 ms against a limit of 100 ms. The mistake was to put the hard stop inside the range where the curve settles.
With top = 0.8 and the stop at 0.9 the same test passed, and every second's rate was within a third of the drain rate.

It failed the scaled night, where a node dies in the burst. The restored second copies lift the journals from 58% to over
82% in two seconds, which the curve read as a reason to all but stop. Hosts stayed at a quarter of the drain rate for half a
minute, and burst to eight times it when a large step was freed. And where the curve settles depends on the limit, so the
journals ended emptier than they began. Whatever they hold less at the end, the hosts did not get.

## Following the drain

No agreement is needed after all, if each *journal* measures and divides: it sees what it frees, in its own bytes, so the
reduction does not enter. It sends the resulting limit back with each append. The fullness only trims that rate.

| `bench.night slow`, 8 cores | Loud groups' share of the drain | Longest wait | Hosts' rate after the kill, in MB/s (32 drains) |
| --- | --- | --- | --- |
| Function of fullness | 83%, 83%, 86% | 5.3 s | about 5 to 275 |
| Drain over 30 s, room used up in 15 s | 91% | 6.5 s | 2 to 100 |
| **Drain over 60 s, room in 25 s, copies may move between filling journals** | 97%, 93% | 1.4 s, 1.5 s | 14 to 54, and 11 to 71 |

The second row showed two things that we had not expected. One journal stayed 25 points below the others, because the
balancer moved nothing onto a journal that was over half full. And space comes back unevenly even though the uplink is
steady: restored copies are written newest first, so their segments are all freed at once, 15% of a journal in one step.
A short memory took that for a faster drain, and ran into the stop. The swing that is left is that lump. The last row
changed both things at once, so we do not know their separate worth.

A third run of that row gave 95%. Later the splitter compressed smaller batches, so the same journals hold more, and the
slowdown now starts after the kill. That makes the night easier: its 100 to 115% is not a gain of this design. In one of those three
runs the quiet group's p99 was 28 ms, and in another, which shared its machine with a second night, 21 ms. The plot shows five stalls of 40 to 120 ms, and a like one
after the slowdown had ended, so the limit is probably not their cause. They were not profiled.

The full 20 minutes peaked 14% and then 15.5% above the planned lag, with the uplink full and the reduction as planned. After
ten minutes the furthest group was 380 s behind, where strict oldest-first gives 280 s. So the suspect is the sharing of the link
between nodes, not the plan's arithmetic. That is not confirmed.

Journals now settle at 82%, so the stop for `gap` groups moved from 80% to 90%. Otherwise one loud `slow` group would have
pushed every modest `gap` group beside it into a gap.

A `gap` group is never slowed. Under a smooth limit its writes would each wait less than `--max-stall`, and it would
never get the gap that it asked for.
