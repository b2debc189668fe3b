# Whose bucket is it?

A store can restart without its disk, and then shows an empty bucket at the right address. Whatever is shipped there is gone when the disk returns.
A group with history notices, since its last commit is missing. A group that has shipped nothing has only the cluster's own proof to go by.

## The problem

That proof had grown clue by clue: a label, then the roster, then a spare label, stamps inside labels that were stored again, a list of 32 of those in etcd, and an exception for two
unproven labels beside the roster. [Two](bugs/roster-makes-an-empty-bucket-pass-for-ours.md) [bugs](bugs/restamped-labels-stop-a-new-cluster.md) were left, and they had two causes:

- One object was enough, so one upload that landed late, or twice, made an empty bucket ours.
- Proofs had fixed keys, so a node that mended one could overwrite a good one.

## Options

| Option | Why not, or why |
| --- | --- |
| One writer, chosen in etcd, stores the first label with a stamp | It was the plan. But the bug's own test delivers that upload a second time, with its stamp, so it would still fail. Overwriting stays too |
| One `head` object, replaced with `If-Match` | Airtight, but stores without conditional writes drop out |
| Two of the label, the spare and the roster | Anyone publishes the roster again, and the overwriting stays |
| Two of four, half under `owners/` and half beside the rosters | It needs no new folder. But two can be replaced while the other two vouch, and both uploads may go astray |
| Never replace a lost proof | Airtight but for duplicates. The second loss in a bucket's life would stop shipping |
| **Two of three objects with random names, which etcd lists** | Built (`node/catalogue/stamps.h`) |

The name is the proof, so nothing is overwritten, and an upload of a node that lost the race means nothing. The label now only fences an old cluster and tests the key.
A verdict is recorded by compare-and-set on the record that the bucket was compared with. That replaced the second looks by which nodes had coped with each other at a first start.

## What the model corrected

We believed that at most one named stamp could ever be in the empty bucket, however the disk came and went. `models/store.pml` refuted that in 76 steps: if the disk changes *between* the three GETs of
one look, one stamp from each bucket makes two, and a second replacement goes astray. Only a listing is one request, and the three have no common prefix, on purpose.
So etcd takes a new stamp only once a second look has found all three, as was already so for the first ones. The model takes one look to meet one disk, and checks the rest without that second look: no error
in 18 million states, with two nodes of two rounds each. A store that deals requests out at random between two disks defeats this, and also loses the packs that it acknowledges.

## What the simulator corrected

A node that lost the race first deleted its own stamps, to be tidy. In one seed of some 400, the winner's machine went back to a snapshot with its memory. It tried its compare-and-set once more, lost to itself, and deleted the stamps that etcd named, so shipping stopped.
No stamp is deleted now. A first start leaves up to three objects of 50 bytes for each node.

## The limit

This was our first argument. It [did not hold](#a-second-models-reading).

An empty bucket into which two stamps are delivered a second time is the same, request for request, as the real one after losing everything else. A rule that survives the loss of one proof of n falls to n − 1 such deliveries.
What is shipped there is lost by a store that acknowledged it, served it back and then dropped it.

## Replacing a pack

Hollowing and rebuilding upload a new version and delete the old. They looked for the old one and then for the new, and a store that changed its disk twice passed both looks.

| Option | |
| --- | --- |
| Delete a collection later, after reading the new version | It narrows the window, and downloads each hollowed pack once more |
| Look again after the deletion, and upload again | One more look, and one more change of disk defeats it |
| Overwrite in place | Airtight with no condition at all, since any version serves. But every cache, and Object Lock, counts on one content for a key |
| **Delete once one listing shows both** | One request meets one disk. The collection's own deletion of lower versions already went by this |

A late listing can only delay the deletion. The wait holds neither a slot nor memory, and a rebuild stores the packs of one level side by side, so `gc` and `check` pay the store's delay about once, not for each pack.
That is nothing where listings are consistent, and 30 s with the lab's default. Each replaced pack costs one LIST in place of two GETs.

Two system tests then took about two minutes, and we suspected the two minutes after which a listing is given up. That was wrong: no wait ran out. Each `gc` that hollowed took 33 s, which is one delay, and the test has two.
One that meets a routine hollowing pays again. But a `check` took 127 s for four damaged packs, 32 s apart: each was a rebuild of its own, and waited before the next began. Meanwhile the journals could write over what the next needed.
Now the wait runs beside the next rebuild, and the record of damage is cleared once it ends. That test fell from 133 s to 40 s. Putting all deletions at the end was simpler, but would leave a pack unreadable for longer on a store that lists at once.
Levels still wait for each other, since a collection may delete a base's old version as soon as its new one is stored.

## Which catalogue is newest

A version without its copy shows that a later one was lost. That had an exception, for a commit under way: the version before still has its copy. [A copy that was put back](bugs/returned-copy-hides-a-lost-catalogue.md) made use of it.
Refusing or warning in that state would be wrong in the midst of each commit. So the copy is now uploaded first, and the state does not arise. The exception is gone, and so is another for a group's first catalogue.
Done plainly, that made a backlog's commits take three round trips in place of two, which a test caught. So the second object is uploaded while the commit is confirmed, and a commit has the requests and the round trips that it had.

## Size and cost

The code that says whose bucket it is and which catalogue is newest had 1,888 lines, and has 1,923. The special cases are fewer, but the lines are not: the function that weighed the labels is now four short ones.
We had hoped to delete the second looks of `bucket_proof.cc` too. They guard a commit's own objects, which no proof of the bucket speaks for, so they stay.

A commit with new objects takes one more GET, and a node's confirmation, every 15 s or so, two more.

## A second model's reading

Two stamps that are delivered again are not accepted as a limit, and are an open row. Requiring all three would refuse that bucket, and the options above call a conditional write airtight, so it is a trade-off. It is far narrower than the bug that it replaces, whose cases the tests assert.

## Stamps alone no longer excuse a loss

The rule forgave one lost proof on the word of the others, and those are tiny objects that were uploaded together, so they are repeated together too.

| Option | |
| --- | --- |
| Require all three | One lost object stops a cluster with years of history, and three deliveries still pass |
| Upload each stamp on condition of an earlier object | That object's upload can be delivered again too. We were wrong to call conditional writes airtight |
| Hold a new group to the last commit of every other | One lost object of an idle group would stop all new groups |
| **A missing proof is forgiven only in a bucket that shows history** | Built |

History is a pack or timeline object that a catalogue in etcd names. Its upload was read back from a proven bucket before that commit.
A group with no changes of its own in the store also asks for one such object before it commits, if there should be any, however many stamps it sees.

It costs a confirmation and one GET, once in a group's life. A cluster that loses its label or a stamp before it has any history now waits for `adopt`, which gives nothing up.

`EmptyBucket.DoesNotPassForOursWithAnyOfItsLabelAndStamps` delivers every set of the four again, with and without history. It failed before, first at two stamps.

What is left is a store that is given the bucket's content again. In one history, a new cluster's node uploads the label and the stamps, and the store keeps them. In the other, the store loses its disk, and all four are delivered to it again.
Both buckets then hold every object that etcd knows to be stored, so every request gets the same answer, and a design that ever ships, ships into both. With history it takes one of its objects as well, which is then the real bucket after it has lost the rest.
Either way, the store later destroys what it acknowledged and served back.

## A second model's check

The limit is accepted for a cluster without history: that bucket has all that was ever stored. With history it is not, and stays an open row. `is_proven` passes two stamps and one object, without the label.
No lawful history leaves such a bucket, and an emptied one is refused anyway. Forgiving only one of the four proofs, and asking for several objects that are drawn at random, would refuse it and still outlast any one loss.

Forgiving only one of the four has a price. The label and one stamp both lie in `owners/`, so the loss of that folder would stop shipping, which today it does not.
That stamp would first need a folder of its own. Asking for several objects does not depend on this.

## Several objects, drawn at random

A bucket that lacks its label or a stamp must now have over half of 16 objects, or of all if etcd names fewer (`shows_most_history`). They are drawn from every group's pages, the layers and segments of its open span, and the packs of its last commit.

| Option | |
| --- | --- |
| All that are drawn | A segment that was lost last week would make the loss of `owners/` stop shipping |
| Any two | A commit's pack and segment are uploaded together, so they are repeated together |
| Excuse each missing object that is condemned | After `adopt` every older object is, so one would pass again. A timeline's root names only what is needed, so only packs are left out for that |
| **Over half** | Built |

A refused bucket is asked again and again, so a lucky draw comes in the end. What counts is the least that can pass: nine objects, or over half of a smaller history.
It costs up to 16 GETs side by side, and only while a proof is missing. A deleted group's objects no longer count.

`EmptyBucket.DoesNotPassForOursWithTwoStampsAndAnObjectOfItsHistory` failed before. `IsNotSuspectedHoweverOftenOneFolderOfProofsIsLost` still passes.

Two buckets still pass. One has two stamps and that many objects. The other has the label, all three stamps and one object, since a new group's own look (`find_witness`) still asks for one.
Asking for over half there would stop every new group once `packs/` or `timelines/` is lost.

## A catalogue that went astray

In seed 757 of `4dfe1559` the store lost its disk after a commit had been examined, took the catalogue, and had its disk back before the confirmation. That found the last catalogue and the commit's objects, so the moment was called shipped,
though a reader of the store alone did not find it. The confirmation now asks for the new catalogue's copy too. It costs one more read for each commit, beside the others.

## An upload that cannot land twice

Every rule above counted objects, and a store that is given enough uploads again beats any count. The cause is that a `PUT` means the same to every disk. So we looked for something that the store itself makes up.

| Option | |
| --- | --- |
| Keep each stamp's `Last-Modified` in etcd | An upload that lands twice in the real bucket changes it too, and so does copying the bucket to another store |
| Keep its version's id | Only versioned buckets have one |
| Keep the journals until the bucket has lasted for some time | No time is long enough |
| Make the stamp a copy, inside the store, of an earlier object | Both requests can be delivered again |
| **Store it by a multipart upload of one part** | Built (`ObjectStore::put_once`) |

The store draws the upload's id, and the request that makes the object names it. An empty disk answers `NoSuchUpload`. If it is given the first request too, it draws another id, which no request names.
So a stamp is only ever on the disk that took it, which is what `models/store.pml` had assumed all along. The stamp is an ordinary object afterwards, so a whole copy of the bucket still passes.

That also ends the limit for a cluster without history. Its argument said that both buckets hold every object that was stored, and so took for granted that every upload can be repeated.

We kept the count of history. It now guards against a copy of the bucket that is still being made: in order of key, that has two stamps and the label before its first pack.
It costs two more round trips at a cluster's first start, and no new permission. The rule rests on a store drawing ids that do not repeat on a fresh disk.

`test_repeated_uploads.py` records every request that changed the store, and sends them all to an empty one. `EmptyBucket.DoesNotPassForOursThoughEveryUploadIsDeliveredAgain` does so in the simulated world, also without history.

A second model has checked this, and accepts that the row and the limit are closed. Every stamp is stored by `put_once`, and its completion names an id that a fresh disk has not drawn.
`ObjectStore::put_once` is a plain upload by default, so a new wrapper that does not pass it on would undo this. `test_repeated_uploads.py` guards that.

## A store without multipart uploads

That rule made multipart uploads a requirement, which they had not been in 0.3.0. We noticed when an old test of a bucket that refuses deletions could no longer ship anything.
Its proxy takes every `POST` for a batch deletion, and answers with a `DeleteResult`. We know of no real store that does so. But one that answers `NotImplemented` would have stopped shipping too, after an upgrade that cannot be undone.

| Option | |
| --- | --- |
| Keep the requirement | Such a cluster ships nothing, and its hosts stall once the journals are full. That is certain harm, against a fault that needs a lost disk and a replay of old requests |
| Upload plainly after any failure | An outage at the first start would weaken the stamps of a good store for good |
| **Upload plainly if the store refuses the call as unknown, or answers with another call's whole result** | Built. A throttle, a proxy's page and half an answer are still retried |

Such a store makes up nothing that a request could name, so by the table above no design tells its replayed disk from a copy of the bucket. The count of history still guards it, as it did before.
0.6.0 [made them a requirement again](bugs/store-without-multipart-ships-to-the-wrong-disk.md#the-second-fix), with a probe before the upgrade's switch.
