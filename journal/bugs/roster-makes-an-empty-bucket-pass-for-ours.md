# A roster made an empty bucket pass for ours

The simulator found it, in 7 of 10,000 seeds, once a model had taught it to run the store without its disk. It is what [an earlier fix](writes-shipped-to-a-briefly-empty-store-are-lost.md) had left.

## How it showed

The store was empty for some seconds, and then had its disk again. Writes that had been called shipped in between were gone: a bookmark exited with 6, or the group stopped with "the bucket lacks the last commit".

## Cause

An empty bucket is known by its missing label. But a label is written again if the bucket has the cluster's roster, and two ways put one there:

- A node that takes its first group checks the roster, and trusts a look at the label that is up to 20 s old.
- A collection looks at the label and then at the roster, and the store can go in between.

Either found the roster missing, and published it again. Then only a group's own last commit could give the bucket away, and a group that has shipped nothing has none. Nor has one whose last writer has been retired, since those objects count as condemned.

A new group also got through without a roster. Its first catalogue refers to nothing, so it was published again, and the label was asked for only from the second on. And the step that fills holes in the
catalogues' numbers wrote that first one too, after every check.

## Options

| | Why not, or why |
| --- | --- |
| Confirm the bucket afresh before each look at the roster | The store can still go between the two. Adding a name did this already, and the other callers had not |
| Read the label at every commit | The roster brings the label back |
| Never write a lost label again | One lost object would stop all shipping |
| **Look for the label after finding the roster missing, in the one place that publishes it** | The first fix. One GET, only when a roster is published. A start over is exempt, since it labels the bucket last |

A group that has shipped nothing now confirms the bucket with each catalogue, which came with [another fix](used-names-fill-one-etcd-value.md). A first catalogue has no holes before it, so none are filled.

## The second fix

That left an upload that is on its way when the store loses its disk. Two seeds of the next 10,000 did it, one with a new roster and one with a label that was being stored again. Each then brought the other back.
No look before an upload can prevent this, so the proof must be an object that cannot have landed there.

| Option | |
| --- | --- |
| Ask for old packs or timeline objects too | A new cluster has none, and a check puts lost ones back from the nodes' caches |
| Note each upload of a roster in etcd, and trust none until it has settled | A node that dies leaves its note, which only a clock could end. A store without its disk may also keep what it took for the next time |
| Count an object as given up only if it was condemned by name | It mends one seed, and no group that has shipped nothing |
| **Two labels, of which one that is stored again has a random stamp** | Built. It counts once etcd has the stamp, and etcd gets that once the label has been seen beside the other |

The roster is now proof only for a cluster that has never stored its spare label. That lies in the roster's folder, so losing `owners/` whole still stops nothing.

A catalogue can land in the empty bucket in the same way, so a commit with new objects looks for a proven label too. We first did that after publishing. Nothing was then called shipped,
but etcd had the commit, and the group waited for objects that the real bucket never had. Moving it before the commit brought a loss that `Bucket.NorIsAnythingOfABacklog` caught:
a base that was seen in the empty bucket was remembered, since the label's error passed for the base's. A base is now remembered only once the bucket is proven.

The simulator then had two nodes each store one label again at the same moment, so that neither could prove the other, and shipping waited for `adopt`. Two unproven labels now count beside etcd's roster,
which is published only beside a proven one.

`adopt` starts over on an empty bucket that has such a stray label or roster.

## The third fix

The label that began an era had no stamp, so one late or repeated upload of it still made an empty bucket ours. Both labels' proofs were then replaced by [three stamps, of which it takes two](../whose-bucket.md).

## Tests

`EmptyBucket` has a test for each way. `EmptyBucket.DoesNotPassForOursWithAnyOneOfItsObjects` delivers each object of a bucket in turn to the empty one. It takes a group that has shipped nothing: with one commit, that commit's absence gives the bucket away.
