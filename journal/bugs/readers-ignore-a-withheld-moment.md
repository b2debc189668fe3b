# Readers ignore a moment that has been withheld

**Found by** a model tester of [the bound on a host's claims](host-voids-old-history.md), by reading. **State:** fixed.

## How it showed

A host came back after more than a day, and its primary had been written meanwhile. The moments since were withheld, and a new restore was refused once that had shipped. But a `serve` of one read on without end.

## Cause

Until that bound, only a gap could befall a moment that had been a point, so all that looks again looked only for gaps: an open reader, the end of a restore or a fill, and the leader's note in etcd for readers that find no leader.

## Fix

Each of them looks for withheld moments too, in the newest state that it knows. The first try also went by the catalogue alone, and so refused a moment whose host had just been given up. Unlike a gap, withholding ends.

## Test

`test_a_served_moment_ends_when_it_is_withheld`. The fill's end and the leader's note have none of their own.

## Cost

None.
