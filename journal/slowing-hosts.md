# Slowing hosts

## The problem

When journals fill, loud groups must be held to what the uplink drains, smoothly, and quiet groups must not wait. Journals
are freed in steps of a whole shipped batch, so the signal is a staircase. Leaders on different nodes fill one journal,
and no node knows the drain rate of all of them.

## Options

- **Stop at a threshold.** Every step of the staircase becomes a stall and a rush. Not built.
- **Measure the drain rate and divide it.** It needs agreement between leaders, and an estimate that is wrong whenever
  the reduction changes. Not built.
- **A delay for each write that grows with fullness**, as ZFS does. It delays the quiet group's writes too, and a host
  with a deep queue escapes it. Not built.
- **One rate limit for every group, as a function of fullness.** No agreement is needed: the fullness settles where the
  groups above the limit together write the drain rate, and the others never wait. That is max-min fairness. Built.

## Tuning

The limit is 20 MB/s × (top − f) / (f − 0.6), on a fullness f averaged over 4 s.

The first version had top = 0.9, and stopped loud groups outright at 0.88. In the simulator (128 MiB journals, drained at
4 MB/s in 8 MiB steps) the fullness settled near 0.85, the steps carried it over the stop, and the loud host's longest
wait was 252 ms against a limit of 100 ms. The mistake was to put the hard stop inside the range where the curve settles.
With top = 0.8 and the stop at 0.9 the same test passes, and every second's rate is within a third of the drain rate.

A `gap` group is never slowed. Under a smooth limit its writes would each wait less than `--max-stall`, and it would
never get the gap that it asked for.
