# A dead host and a dead node hold a `slow` group's `latest` back

**Found by** a model tester. **State:** fixed in part.

## How it showed

One of a `slow` group's two hosts was killed, and 15 s later the leading node. The other host's next write was saved and shipped. `latest` lacked it, through the cluster and from the kit, with the note that it is held back. Its time was refused with 4, even with `--volume` for the live host's volume, and `wait --shipped` timed out. It ended when the node came back. When the dead host's volume was filled on another host first, the time stayed refused, as one of which "none can say any more".

0.4.0 gives the write, with a warning. A dead host beside an outage of etcd holds `latest` back in the same way, while that lasts.

## Cause

A failover beside an unheard copy doubts every volume (`await_copies` in node/log/epoch_change.cc, whose comment still says that this "refuses nothing"). Only that copy or the volume's splitter ends the doubt, and `exact_view` now refuses all later moments. The doubt is cast even on a host that had been silent since long before the failover. `judge_only` does not drop other volumes' doubts, and `lapse` makes them last.

## Fix

The doubt guards against one thing: that the copy which answered has gone back with its memory. Such a machine finds that its clocks have stood still, or have leapt. So a failover asks the surviving copy whether most nodes show that it has run evenly since the log was last known whole (`ClusterClock::has_run_since`).
If so, a volume that has been silent for 10 s gets no doubt. And `--volume` no longer waits for what a silent copy may have of other volumes.

| Option that lost | Why |
| --- | --- |
| Take the silence alone as proof | The host may have come back, written and died in the time that the copy has forgotten |
| Note a silent host in etcd, and note its return before its first write | That write would wait while etcd is down |
| Ask for every volume | Each failover would pay a round of readings, and lose a defence that needs no clock. A leap of under 750 ms is not noticed, which after 10 s of silence would have to hide the host's return, its write and its death |

Such a failover takes one more round of readings.

## What is left

A host that dies within 10 s of the node, as when they share a machine, still holds the group's `latest` back, until either returns. The other hosts' volumes restore with `--volume`.
So it is if the surviving copy has just stalled, or if most nodes do not answer.

## Test

`GoneBack.ACopyWhoseClockHasRunOnClearsAHostThatWasLongSilent`, and the case in `tests/known_issues/fixed/`. `tests/known_issues/hangs/host-and-node-that-die-together-hold-latest-back.py` is expected to fail.
