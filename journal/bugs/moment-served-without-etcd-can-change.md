# A moment that was served without etcd can change

**Found by** a model reader, in [a changed test](../loosened-tests.md#a-moment-that-every-disk-has-forgotten). **State:** fixed in part.

## How it showed

While etcd is down, an unshipped moment is restored as exact. Every journal, the state directory and the primary then go back to before its write. The same time now restores without that write, and with no warning.

## Cause

Before a moment is called exact, its leader notes it in etcd. Without etcd nothing outside those disks knows of it. The rule that refused it also refused the time after every kill of hosts and nodes together, and [is gone](hosts-absence-costs-sound-moments.md#killed-together).

## The fix

When etcd does not take the note, the leader puts it in the store before it answers the reader. A leader looks for such notes before it first ships or gives a moment, and again after its machine has stood still.
If the log lacks a note's last change, the stretch from the last record before it becomes a gap (`node/log/store_notes.h`).

| Option | Verdict |
| --- | --- |
| Refuse unshipped moments while etcd is down | It refuses sound moments after one fault |
| Read the store in each recovery | A site whose store is down could take no writes after a power cut |
| List each restart in the placement, and look later, [as 0.3.0 did](point-served-without-etcd-changes-later.md) | It misses copies that go back with their memory, which are no restart. It also takes two stored fields, and one in the leader's status |
| Have each reader look | Every restore pays a request, and shipped history has no hashes to compare with |
| **Look before the first shipment, and judge by the log's own records** | Built. Nothing is stored but the notes: a leader that dies before it has looked has shipped nothing, so its successor looks |

The notes are numbered for each epoch and stored twice, for the reasons that 0.3.0 found: a write may land late, a listing may be late, and an object may be lost.
The gap's start is found by halving the unshipped positions. In the test, a moment 2 s before the lost write still restores.

Later moments are judged by the hosts' word, as after any recovery. They equal the primary, which has forgotten the write too.

## Cost

Two reads of the store for each epoch that has ended since the last shipment, once. While etcd is down, a reader's look at a log that has changed leaves two small objects, which stay.
While the store is down, such a look waits 4 s for it, or 0.5 s once the node knows of the outage.
A model reader found that a frozen bookmark made that look while its hosts were frozen. It now takes its moment first, and makes the look beside the thaw (`Freeze.NoHostStaysFrozenWhileANewLeaderWaitsForTheStore`). A look before the freeze would not do: one that has timed out is made again.

## Tests

`WithoutEtcd.AMomentThatEveryDiskHasForgottenIsRefused` is back, and also demands the moment before. `WithoutEtcd.AForgottenMomentIsRefusedThoughTheRecoveryHadNoStoreAndItLostANote` reads from the store alone.
`StoreNotes.WhatEveryCopyHasForgottenWithItsMemoryIsAGap` has the standstill.

## Why no design could mend the rest

The limits already have a moment that was served while etcd and the store were both down. One more is of the same kind: the store is down when the moment is asked for again.

| | First history | Second history |
| --- | --- | --- |
| 1 | etcd goes down | The same |
| 2 | Nothing is written | A write is saved, restored, and noted in the store |
| 3 | Everything is killed, and starts again | Every disk goes back to before 2 |

Only the store differs. While it does not answer the leader, a reader can be refused in both histories or in neither, and the first is a power cut. Few restores work without the store, and the gap is recorded once it is back.

## Checked by a model reader

**It holds in part.** If the store answers neither the leader nor the reader, the two histories are equal to both. That is now a limit.

It fails if only the leader cannot reach the store, or gets no answer within its 4 s, or 0.5 s. Nearly every restore reads the store, so the reader who gets the wrong bytes is usually one that could have read the note.
A design that mends it: the leader says in its status that it has not compared, and only then does the reader fetch the notes of the epochs that it names, and check them against the unshipped records. The row keeps that part.
