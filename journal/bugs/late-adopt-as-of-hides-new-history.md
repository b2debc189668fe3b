# An interrupted `adopt --as-of` went on later, and hid new history

Found by a model tester in the first check of 0.2.0.

## How it showed

The node that ran the adoption was paused. A second run ended, hosts were protected, and writes were shipped. The first run then woke, and hid all that was later than its time.

## Cause

Putting objects back had no fence. The bucket's label cannot be one, since both runs write the same.

## The fix

Each run writes the owner's record again, which gives it a revision of its own. It lists a page, confirms the revision, and changes only that page. So whatever it hides was there while it was still the latest run.

That leaves keys that the new cluster writes *again*, since a delete cannot be made conditional:

| Key | What keeps it safe |
| --- | --- |
| A catalogue that an earlier run of this adoption published | No run puts anything back once etcd has the roster, which comes before any catalogue |
| `packs/ID.1`, which the old cluster made after T, and which the new one would make again | It is entered as allotted before it is hidden, so the new cluster uses `.2` |
| A catalogue of the same era, from a cluster that adopted the bucket after T | Nothing, but each collection and check publishes it again from etcd |

A lease with a timeout was the other option. It would delay the second run, and a pause can outlast any lease.

## Test and cost

`test_an_attempt_that_was_overtaken_hides_nothing_of_the_new_cluster`. Its first form passed on 0.2.0: asking the lab for the node's pid took longer than the whole adoption. With the pid fetched beforehand, it fails there.
The cost is one read of etcd for each page, and one key for each pack that was hollowed after T, until it is hollowed again or deleted.
