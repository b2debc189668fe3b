# Collection stopped after a move beside a reader

Found by a model tester.

## How it showed

After a move beside a running `serve`, each collection failed with 6.

## Cause

The reader had pinned a timeline whose list of points was never mirrored.

## Fix

A move gives each pin its group's present timeline. The reader's moment is held in that too, and a reader that misses an object reads the catalogue again.

## What else was considered

Dropping the pins, as a start over does, would let thinning take a reader's moment.

## Test and cost

`Mirror.AMoveKeepsEveryMirroredPointHoweverFarBehindThatIs` collects beside such a pin.

It costs one write to etcd for each pin.
