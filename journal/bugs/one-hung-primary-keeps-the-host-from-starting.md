# One hung primary kept the host from starting

Found by a model tester of the clients.

## How it showed

A splitter started while one primary's file system hung for 30 s. It served no volume, and logged nothing, until the hang ended.

## Cause

It opened its primaries one by one on its event loop. It also asked each one's file system for its id under a lock that every volume's look needs.

## Options

| Option | |
| --- | --- |
| Leave a slow primary out | A hang that passes would need a restart |
| Open all at once | Two names of one disk could refuse each other, and each would search `/proc` by itself |
| **Open them in turn on another thread, and go on past one that is slow** | Built. Its volume is one that is still starting, so its clients wait, and it starts when the disk answers |

The first slow one gets 1.5 s, and each further one half of the last, so any number of them cost under 3 s. That counts towards the 5 s after which the splitter listens.

The case allowed 20 s, so it could pass after 14, when its file system had failed instead of hanging. The test never ends the hang before the sound volume has been served, so it needs no limit.

## The 5 s themselves

A lead asked why sound volumes wait 5 s for one that cannot start. Scripts take a listening splitter to have attached its volumes, and run `wait --protected` next, which knows nothing of a volume that has not attached. So the wait stays.

## What it left, and the test

[A successor](replacement-hangs-on-a-hung-primary.md) still waited for the hung primary, and so did [a stop](stop-waits-for-a-hung-primary.md).

`test_a_primary_that_hangs_at_the_start` shows it.
