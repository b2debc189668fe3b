# A standby refuses its own moment

**Found by** the simulator: seeds 3122, 3717, 4296 and 4301 of `7a430f0c`. **State:** fixed.

## How it showed

A group's hosts had died. Some time later its standby reported that its disks' moment "has expired in the bucket, since no later point is due yet", and stopped following. The disks held exactly `latest`.

## Cause

The standby had taken `latest` just after the hosts' death, when that was still dated at the present. Once the silence was known, `latest` was dated when they were last heard, which is earlier. Retention kept that date and thinned the standby's. `no_earlier_than_held` compared only the two times, and so took this for going back.

## Fix

It also asks whether the earlier time is the same moment: the same position and volumes. That destroys nothing.

## Test

`Standby.FollowsADeadHostsLatestOnceItsOwnDateOfThatMomentHasExpired` fails without it.
