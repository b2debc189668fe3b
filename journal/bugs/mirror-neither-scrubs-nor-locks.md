# A mirror neither scrubbed nor locked

Found by a model tester, in the manual, which admitted it. **State:** fixed.

## How it showed

A pack rotted in the mirror. The mirror exited with 0 and copied nothing again, though the first bucket still had the pack. Its `latest` could not be restored. On a bucket with Object Lock, its packs came out of lock after one period.

## Cause

[An audit](../mirror.md) read only the tail of a pack that the mirror had already. Scrubbing and locking were a cluster's jobs, and a mirror has none.

## Fix

Each audit verifies a share of the packs, in place where the store can, and copies a damaged one again. It then reads back the points that may lean on it, and fails if they are not whole. The place of the scrub moves on only after that, so a restart forgets no rot.

The mirror runs the cluster's pass over locks, in a loop of its own, since audits stop when the first bucket fails and locks matter most then.

| Option for the scrub | |
| --- | --- |
| Every pack in each audit | A daily download of the whole mirror |
| A share by the clock, with no stored place | Packs between the scrub and the audit's end would be missed |
| **A share after a stored place, and at least 64 packs** | Round in 30 days, and a small mirror is whole after each audit |

Three holes were mended later.

| Hole | Fix |
| --- | --- |
| A mirror that started while the first bucket failed, or refused its keys, exited before it had taken its own bucket, and renewed nothing | An existing mirror takes its bucket all the same. It checks the first bucket before it copies anything |
| Keys that may not ask for the lock rule got one line in the log | If the bucket keeps versions, that is a failure, [as it is for a node](denied-lock-rule-reads-as-no-lock.md). Copying goes on |
| By reading, an audit that only the locks had forced failed, and the next look cleared the trouble, since none was due | An audit that failed is due |

## Tests and cost

`Mirror.MendsRotInItsOwnPacksOrFailsUntilItCan`, `Mirror.RenewsItsLocksIfItStartsWhileTheFirstBucketIsDown`, `Mirror.CopiesButFailsWhileItsKeysMayNotLearnOfALock`, `test_a_mirror_renews_its_own_locks_and_frees_its_garbage`, and the case. Three more fields in the mirror's note, and one more note for each audit and pass.

## The late deletion

A deletion that landed very late could hit an object that had come to be needed, and was copied again. A cluster never uses a deleted key again, but a mirror must: after an adoption of the past, or when new writes match a pack that only the first bucket has kept.

| Option | |
| --- | --- |
| Copy it under another key | A pack has eight, but a timeline object has one. Every reader, and the collector of a cluster that adopts the mirror, would have to look for more |
| Never use it again, and ask for a new prefix | It needs no bound on lateness. But an ordinary match with an old pack would stop the mirror for good |
| Copy at once, and look again later | The first bucket may be gone by then |
| Delete on a condition | The copy has the same ETag |
| **Wait until the request's signature has expired** | Built, in `node/mirror/quarantine.cc`, around every call to the mirror's bucket |

The keys go into the mirror's note before they are deleted. For 40 minutes an upload of one waits, and so does a read that still finds it. That is 15 minutes of a signature's life, 15 by which our clock may lead the store's, and the retries.

This rests on the store: one that carries out a deletion after its signature has expired is destroying an object unasked. The next audit then copies it again, as after any such loss.

`Mirror.ALateDeletionMissesAnObjectThatIsNeededAgain` repeats each deletion after 30 minutes, across a restart. The cost is one note for each 1,000 deletions, and a rare lag of up to 40 minutes.

## A short delay

At first the wait ended with `--delete-after`. A model reader saw that with under 30 minutes, a late deletion still hit a pack that was copied again.

| Option | |
| --- | --- |
| Always wait 40 minutes | Two lines. But a mirror with a delay of seconds would hold a group that long, also after a kill between its note and its deletion |
| A new key for the new copy | Every reader, the collector and the pass over locks would look for more keys, for the sake of short delays alone |
| Wait only after a deletion that got no answer | A proxy may deliver an answered one again |
| **Keep the one rule, that a key waits until its deletion has expired, and make the deletion expire sooner** | Built |

A signature is good for 15 minutes after its date. So such a mirror dates its deletions almost 15 minutes ago, by the store's clock. They get two thirds of the wait to arrive, and the rest to be carried out. The wait is `--delete-after`, and at least 15 s.
If the store gives no date, or refuses so old a signature, the deletion is signed as usual, and the wait is 40 minutes.

The note's date is now set back to match, and only moves on. That also mends a run with a short delay after one with a long delay, which forgot the earlier run's deletions. It costs no request. A batch that takes longer than its life fails the audit, and the next goes on.

`Mirror.ALateDeletionMissesItHoweverShortTheDelay` repeats each deletion at its last moment, on both kinds of store. It fails with the old wait. `S3QuirksTest.ADeletionWithADeadlineIsSignedToExpireThen` has the requests. The system tests of the mirror delete in this way, on the lab's store and on MinIO.
