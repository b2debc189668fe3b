# A bypass that a host's snapshot hides is served

**Found by** a model, which [called it a limit](../bypass.md#what-no-design-could-tell). **State:** fixed.

## How it showed

A bypass can pass for a crash if its host goes back to a snapshot, before or after it. Those moments are served without that host's writes.

## Cause

The cluster sees the same as after a crash, whether the host goes back after its bypass, or with its memory to before its group gained another host. In the second case history has the other host's writes without its own.

## What was tried

It is no limit: a silence holds no saved write, so its moments can be refused without losing one. We built that in five lines. When a new process attaches a volume that may bypass, `attach` abandons the silence, as it does for another disk.
The test below then passed, and so did 60 seeds of the simulator. It was taken out again, for what it refuses.

Every crash of a `slow` group's only host would leave the times and the scheduled bookmarks of its downtime refused for good, though no bypass was ever ordered. `Bypass.ASilentHostsMomentsAreRefusedUntilItHasVouched` fails, and [the manual](../../docs/overload.md) promises that those are exact.
The mark in the kernel's memory could spare a splitter that has only crashed, but not a reboot, and a machine that goes back with its memory would still pass.

So the choice is between the downtime of every reboot, and moments that lack writes which are on no disk any more.

## Fix

The kernel's memory spares a splitter that has only crashed. An order to bypass leaves a second mark there until the log knows of it. A start that finds that mark with no bypass in its state directory, or that lacks the mark of its right, cannot account for its silence.
It attaches without `last_seen`, and the log leaves that silence unproven. Nothing new is stored, and an older splitter is taken at its word as before.

**It costs the downtime of a machine's crash** in a `slow` group that has one splitter: from 2 s after its last report until it attaches. Those times and bookmarks need `--unproven`. No saved write lies in them, and the last point before has the same bytes.
A clean stop that the cluster heard costs nothing, with or without a reboot. A container that gets a new `/dev/shm` counts as a rebooted machine.

| Other ways to tell the log | Why not |
| --- | --- |
| `was_away` in the first vouch | A step of the clocks sets that too, so a later cut would have cost a running splitter its silence |
| A new lineage | It also abandons a fill or a check |

At first, any volume of the new process that had attached spoke for the rest. But one that is added at that start has no silence, and ends its first copy while the others still wait for their old sessions to end: `Bypass.NorIsItIfThatHostComesBackWithANewVolume`.

## Test

`Bypass.IsNotServedOnceItsHostHasGoneBackToBeforeIt`, with and without a reboot. `Bypass.ASilentHostsMomentsAreRefusedUntilItHasVouched` used to cut the power, and now kills the process.

## A second model's check

**This is no limit, and stays a bug.** The cluster itself refuses these moments during the silence, and then takes the word of a process that cannot know. It does not take that word in a `gap` group, or once another host has joined.

We would keep the fix. It loses no saved write: each moment that it refuses has the bytes of the last point before, which stays exact. Its cost is that times and bookmarks in a crash's downtime need `--unproven`.

A machine that goes back with its memory, and is bypassed after its group has gained a host, is another matter. It leaves neither side any evidence, and that limit stands.
