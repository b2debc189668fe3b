# Upkeep that fits the link and the bill

## The problem

With history expiring, on a link of two thirds of the hosts' rate, a cluster downloaded 2.2 times its new data, uploaded 1.7 times it, and stored 1.8 times its need. That run has skewed 8 KiB writes and one tier.
Then [thinning lost its allowance](bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md#no-allowance), and the same run filled its downlink: 2.6 times the new data, with 2.4 times the need stored after eight minutes, and rising.
A period overwrites a few pages of nearly every pack, so each look downloaded nearly the whole store.

## Letting the store read

| Option | |
| --- | --- |
| The checksum in a listing, a `HEAD` or `GetObjectAttributes` | It is from the upload, so rot does not change it |
| Count a pack as read if hollowing or a look has read it within `keep_all` | By our sums still over the new data once, and rot of three days goes unseen |
| `CopyObject` with a new checksum | It leaves an object, which Object Lock keeps. Some stores only count a reference |
| **`UploadPartCopy` into an upload that is then aborted** | Built. The store reads the pack, and answers with the digest |

- Comparing with the object's ETag is not enough: garbage that another program uploads has an ETag that fits. So each upload now carries its SHA-256 and its key as metadata. The signature needed that hash anyway.
- MinIO refused every copy into an upload that asks for SHA-256. Without that its part's ETag is an MD5 sum, so the client falls back to it. When we spoiled a file on its disk, it refused the copy.
- One store's change notes say that it repeats a recorded checksum unless the copy has a range. So large packs are copied with one. A store that lies all the same is caught only by the scrub's sample, or shut out with `store.verify_in_place`.
- The lab's store had no copies, so we added this one, with an option to turn it off. The figures below depend on it.

The same call ended `gc`'s [wait for a late listing](bugs/gc-takes-minutes-under-faults.md#late-listings). An upload lies on one disk, so two copies into it show that one disk has both versions of a pack.

### A question that no record answers

A second reading found the design above too trusting. Packs of up to 5 MiB had no range, and the others a range of the whole object, which a store may treat as none.
Worse, without SHA-256 we compared the part's ETag with the object's: the store's record with itself.

| Option | |
| --- | --- |
| Trust a store that has passed a probe | We cannot make an object rot. A probe shows that a store can compute, not that it does where it has a record |
| Ask for a kind of checksum that we never sent | A store may compute several at the upload |
| Two halves | Twice the requests, and a second pass of hashing over half of each upload |
| **All but the last byte** | Built. The signature's hash passes through that state, so it is free. The request that fetched the note fetched one byte already |

- The note has our own MD5 of that range too, but only once the store has answered without SHA-256. That is a second pass over each upload, which other stores are spared.
- Amazon's reference allows a range only of objects over 5 MB. A public test that is marked as validated against S3 copies ranges of ten bytes. We have not tried S3. If it refuses, packs are downloaded.
- A store that ignores the range gives another digest, so its packs are downloaded too. To pass unread, it would have to take the answer out of our note.
- The lab's store now repeats its record for a whole object. `S3RotTest` spoils the first byte, the last, and the one before it.

### A look that downloaded the store 900 times

One collection of a PostgreSQL store of 20 MB had been seen to download 286 MB. We suspected tracing and the last look, and timed each step of a collection.
The load was `pgbench` at scale 3 and 200 transactions a second for 90 s. Then came `--keep-all 10s --keep 5s:1h`, and one `gc`. The store held 12.7 MB, with requests of 50 to 300 ms. Each cell is one run, on a crowded machine.

| The store | Before, at `3c9451b1` | After |
| --- | --- | --- |
| Cannot verify packs | 11,985 MB, 501 s | 33 MB, 54 s. The look took 7 s |
| Can | 20 MB, 35 s | 20 MB, 30 s |

Tracing opened 10.7 MB, so it was the look, wherever the store does not vouch. Sixteen periods each had a reader with 3 MiB. Such a reader takes pieces in batches of 192 KB, and its cache holds no frame. A page copies from nearly every older frame, so each batch fetched most of the store.
We did not reproduce the 286 MB on a store that can verify. A look takes the same path there when a copy has failed, or for the first packs of a node on a store that answers with MD5.

| Option | |
| --- | --- |
| One reader for all periods | Built, but its cache holds 12 MB of frames. Any real database is larger |
| Download and check whole packs, each once | A few overwritten pages of a cold pack would cost all of it |
| **Open each frame that the pieces may lead to, once for each look** | Built (`sound_frames.cc`). Only the pieces that may lead to a failure are rebuilt |

The two were measured only together. Frames are authenticated, so one that opens has not rotted, which is as much as the store's word proves. Neither proves that a piece was made rightly: that is for `check --read-data`.
A piece is still rebuilt if its bases would far outnumber the pieces, and a pack is still blamed only by a read that fails. `LastLook.DownloadsDeltasAndTheirBasesOnceAndFindsRotInABase` downloaded 15 times its store before, and allows two.

### Why the long checks' collections grew

In the checks of promises, collections had grown to six minutes and looked into 1.5 GB. We took the store for small. It was not: the lab's fault "crash host" waited for a moment in which no synced file of the host changes, and the intents change with every write.
In one run the next fault had not come after eleven minutes, while the hosts wrote on. The store then held 901 MB, and a collection took 105 s, of which marking took 31 s and tracing 12 s, for 324 MB. With the intents left out of that wait, the fault came within 14 s.
It rolls back the same files as before. That share of the checks then held 142 MB, and its longest `gc` took 45 s. It still took 14 minutes in all, of which the faults took two.
A share without that fault took 696 s before and 705 s after, and its longest `gc` 47 and 55 s, so there the look was not the cause.

Tracing does open a frame again in each round in which another writer's copies lead to it. In that collection the second round opened 93 of 308 MiB. We left that.

## When to rewrite

A pack is rewritten when the storage that this saves is worth more than its download and requests. That needs the pack's remaining life, which nobody knows. We take the retention, or 30 days if that is longer, divided by the share that is needed:
what has outlived the rest is cold. With a fixed life of 30 days nothing would ever pay at the default prices, and cold pages would keep their packs for ever.

The curve is from a fluid model of the benchmark's two tiers, with collection 15 s behind. Each cell is stored over needed, uploads, and downloads.

| Rewritten when this much is needed | Even | Skewed |
| --- | --- | --- |
| 10% | 1.88, 1.03, 0.14 | 2.78, 1.06, 0.26 |
| 20%: the default prices | 1.65, 1.09, 0.33 | 2.08, 1.14, 0.53 |
| 30% | 1.53, 1.15, 0.49 | 1.69, 1.25, 0.80 |
| 40% | 1.38, 1.26, 0.74 | 1.45, 1.43, 1.12 |
| 50% | 1.24, 1.39, 0.96 | 1.32, 1.65, 1.43 |
| 75%: free downloads | 1.13, 1.99, 1.67 | 1.12, 2.01, 1.89 |
| Generations: once at each tier's edge | 1.60, 2.26, 1.85 | 1.44, 1.88, 1.70 |

Generations lose to a threshold of 50% on all three counts, so we modelled them and did not build them. A pack's points expire one by one, so its live share falls steadily, and not at the edges.

We had aimed at 1.5 times the need with 0.8 of downloads. For skewed writes that point is off the curve. We first guessed that a threshold of 20% would come close, and it stored 2.3 times the need.
We kept it as the default, since it is the cheaper end: if the run's retention stands for a month, a new GB costs 0.02 for storage and 0.06 for downloads there, and about 0.014 and 0.10 at 40%.

`varve gc` ignores prices, but at first it still went by a routine collection's verdict. That had examined a base, found it too dear, and marked it as examined, so no later collection looked at it again.
An old test of Object Lock showed it: in four of ten runs `gc` left a half-dead base alone. The ledger now notes that only the prices stood in the way, in a spare bit of its count of cells.
Having `gc` examine every sparse pack would need no bit, but would download them all each time, and its rounds would not end if they did not fit in one.

## Downloading only what is kept

Dead frames are skipped, and of the others only the strips with a needed byte are fetched, with gaps under 8 KiB read through. A strip touches three pages, so scattered survivors still cost about three times their size.
Strips of one page would take a request for every few KB, which costs as much as the bytes. What would help is for the reducer to put pages that die together side by side. We did not try that.

Nor did we record at shipping which bytes deltas copy. Following them still opens frames, but only for packs that could pay, and within 5% of the link.

## The node beside the bucket

| Option | |
| --- | --- |
| A whole node with a flag | Placement, clocks, the index, votes and health would each need an exception, and etcd would have to be reachable from afar |
| A collector of its own | It would need its own fence, and a paused one would hold the turn |
| **A server with no state, which the nodes call** | Built. It is in no list, so nothing can count it |

A version's key is claimed in etcd only once its content is fixed, so rewriting is two calls. A copy of the bucket would pass any look at old objects, so a node stores a new one and has it read that.

At first it heard of no revocation, since it has no etcd. The nodes could tell it, but after a restart it would not know whom to believe. So it reads the bucket's copy of the list, before it listens.
That is two small reads every 2 s, and a listing each minute. While the store is down it hears nothing, and can do nothing for a caller either.

A model tester found two holes in the proof. A node with keys that only read passed it, and its failed uploads used up all seven versions of a pack in 100 s, after which rot there could not be healed.
So the probe has it write too, and it gets two tries at a pack. And the proof outlived a restart onto another bucket, so a sound one was called damaged. Now a process works only once it has passed a probe itself.

## Failed uploads and the last version

An upload that has failed may still land, so its key was never used again. Two tries for the upkeep node mended one case of that. A node's own failed uploads, a crash after the allotment, and healing's failed uploads each still took a version.
`RebuildVersions.FailedUploadsDoNotUseThemUp` refuses the uploads of fourteen collections, or of fourteen checks. The pack was then not healed, though the journals had its writes.

| Option | |
| --- | --- |
| Give the version back if the store has refused | An earlier try of the same request may have timed out, and a timeout or a crash proves nothing |
| Send the same bytes again | They die with the process. They cannot be made again: nonces are random, and the journals move on |
| Keep some versions for healing | Its own failures use those up |
| More versions | A new format, and a reader asks for each. Any number runs out |
| Let anyone use a failed key again | A hollowed version could land on a healed one. It copies from bases that may have been deleted since |
| **Hollowing never takes the last version, and healing may store that any number of times** | Built |

What healing uploads copies from nothing, and was shown to serve every point after the pack was condemned. From then on its needs only shrink. So it does not matter which of those uploads lands last. No late deletion can hit it either, since only a lower version is ever replaced.
Healing marks the last version as its own in etcd, with a number that earlier releases take for too high. A last version without that mark is still never overwritten: one that an earlier release hollowed, or that the cluster before an `adopt` stored.

This also ended the limit of seven cures for a pack, so the test of that limit now has a last version without the mark. The cost is one hollowing in seven, and we left out the step at 80%. Its effect on space was not measured.
A pack that lacks its end, because a timeline object was given up, never overwrites the last version. The ledger now reads a directory again when a sound pack has another size, or each listing would have had it downloaded.
One gap is left, by reading. A late listing may show the earlier upload of the last version, so it does not prove that the later one is on the same disk as a lower version that is then deleted.

## A hollowing above a healed version

A model that read the deletions a second time found this. A sound pack is stored again if it copies from the holes of a rebuilt one. A hollowing that began during that upload took the next version, saw none higher, and copied the old one.
Its result was then the highest, and still copied from the holes. The next collection would have found it sound, and deleted the healed version.

| Option | |
| --- | --- |
| No hollowing while a version is allotted | One failed upload would end that pack's hollowing for good |
| A collection prefers the version without bases | Readers take the highest |
| **After its upload, healing asks etcd again, and stores the pack above any later allotment** | Built. One more read. A hollowing that begins after that sees the healed version |

`RebuildVersions.HealingEndsAboveAHollowingThatBeganDuringItsUpload` fails without it. It checks the order of the versions, and does not stage the loss.
