# A move waited for a catalogue that nobody would store

Found by a model tester.

## How it showed

A leader stopped between etcd's commit and the catalogue's upload, and the next had the mirror's settings. The mirror had caught up, but `adopt` kept asking for that.

## Cause

`adopt` compared the mirror with etcd's catalogue, which the first bucket never had.

## Fix

The journals release a commit only once it is published. So if they still have it, the cluster takes the mirror's timeline under a new number, and ships those records again. That needs no consent.

## Test and cost

`Mirror.AMoveShipsAgainACommitThatNeverReachedTheFirstBucket`.

One commit is uploaded twice.
