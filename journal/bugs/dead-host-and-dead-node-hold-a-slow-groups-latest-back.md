# A dead host and a dead node hold a `slow` group's `latest` back

**Found by** a model tester. **State:** open.

## How it showed

One of a `slow` group's two hosts was killed, and 15 s later the leading node. The other host's next write was saved and shipped. `latest` lacked it, through the cluster and from the kit, with the note that it is held back. Its time was refused with 4, even with `--volume` for the live host's volume, and `wait --shipped` timed out. It ended when the node came back. When the dead host's volume was filled on another host first, the time stayed refused, as one of which "none can say any more".

0.4.0 gives the write, with a warning. A dead host beside an outage of etcd holds `latest` back in the same way, while that lasts.

## Cause

A failover beside an unheard copy doubts every volume (`await_copies` in node/log/epoch_change.cc, whose comment still says that this "refuses nothing"). Only that copy or the volume's splitter ends the doubt, and `exact_view` now refuses all later moments. The doubt is cast even on a host that had been silent since long before the failover. `judge_only` does not drop other volumes' doubts, and `lapse` makes them last.

## How to avoid it

Bring the node back before the volume is moved, or name a time with `--unproven`. After a lost machine, move or retire its volumes at once, since the standby stands still until then.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/dead-host-and-dead-node-hold-a-slow-groups-latest-back.py` is expected to fail.
