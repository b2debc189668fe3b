# A roster made an empty bucket pass for ours

The simulator found it, in 7 of 10,000 seeds, once a model had taught it to run the store without its disk. It is what [an earlier fix](bug-writes-shipped-to-a-briefly-empty-store-are-lost.md) had left.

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
| **Look for the label after finding the roster missing, in the one place that publishes it** | Built. One GET, only when a roster is published. A start over is exempt, since it labels the bucket last |

A group that has shipped nothing now confirms the bucket with each catalogue, which came with [another fix](bug-used-names-fill-one-etcd-value.md). A first catalogue has no holes before it, so none are filled.

## What is left

If the store loses its disk while the upload of a new roster is on its way, that lands in the empty bucket. It takes a group's creation or deletion in the same round trip.
The same goes for a label that is being stored again. One later seed did that, and then retired the writer of a group's last commit, so that the group shipped to the empty bucket.
A mend for that second step would count an object as given up only if it was condemned by name, and not with its writer.

## Tests

The three of `EmptyBucket`, one for each way.
