# Epochs used up the room that opens epochs

Found by a model tester who stressed the limits.

## How it showed

With groups of 1,024 volumes, journals of 64 MiB and the store down, nodes were restarted again and again. Each epoch put a snapshot into the last of the journal.
Once that was used up there was no leader, so nothing shipped when the store came back.

## The cause

Only shipping freed an epoch's snapshot, and shipping needs an epoch.

## Options

| Option | Verdict |
| --- | --- |
| More emergency room | Only more restarts |
| Ship without a leader | A second way to commit to the store, for a rare case |
| Drop an epoch that holds nothing but its snapshot when the next one opens | Built. The next snapshot says all that it did, and readers already skip to a snapshot |

It is done only above 97% full. There no other record is taken, so every epoch is of that kind. A leader also stops taking ticks and checks there: they could not commit, and
each failover copied them into the same room as its tail.

## Test

`Fitness.EpochsOnFullJournalsUseUpNoRoom`, with 80 restarts.

## Cost

None in ordinary use. The room must still hold a few snapshots of each of a node's groups.
