# Outvoted clocks give other writes

**Found by** a model tester. **State:** open.

## How it showed

The nodes and the store share a time server that is 5 s fast, and the hosts are right. A time by the right clocks restores with exit 0 and no warning, and lacks seconds of writes that were acknowledged before it. The nodes have read the hosts' clocks all along.

## Cause

By reading: `stored/format/clock_readings.cc` doubts the nodes only if both the store and the hosts are against them.

## What was tried

No fix has been tried. A reading has the hosts' median and no count, so many right hosts look like one wrong one.

## Test

`tests/known_issues/wrong/outvoted-clocks-give-other-writes.py` is expected to fail.
