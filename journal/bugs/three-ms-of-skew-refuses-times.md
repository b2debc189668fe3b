# A small skew refused every time

Found by a model tester.

## How it showed

Two of four nodes were 20 ms fast, and times a second away from any write exited with 5.

## Cause

A dispute refused all of its times, whatever its width.

## Fix

If only disputes of up to 100 ms refuse a time, it is served unless a change lies within twice their width of it.

## Cost

One more lookup for such a time. `group show` still leaves the whole dispute out of the restorable times, and a thinned point needs its position.

## Test

`tests/known_issues/fixed/three-ms-of-skew-refuses-times.py`.
