# Listing the points again brought back collected moments

Found by a model tester of the core.

A finer tier was added to a policy, and the list of thinned points was then lost. The new list had that tier's points for the time before it existed. Their packs were gone, so they exited with 6, and `check` reported damage for good.

The list cannot be worked out from today's policy: it is the outcome of all earlier ones.

| Option | |
| --- | --- |
| Record since when each tier has applied | A tier inherits points from those before it, which would be dropped |
| Read every candidate back | A full check inside a commit |
| A second object in the bucket | Whatever took one small object may take its neighbour, and collection, locks and adoption would all have to know it |
| The list inside the catalogue | Each commit would carry thousands of pins |
| **A copy in etcd, of the steps between points, compressed** | Written only when the list changes |

The copy names the object that it is a copy of, so it is never stale, only absent. It is absent from an upgrade or an adoption until the first collection, after a crash between a thinning and its copy, and above 512 KiB. The list is
then still made from the policy, and may still name such moments.

`ThinnedPoints.ALostListComesBackAsItWasThoughThePolicyHasChanged` shows it. It costs one key for each thinned group, and one GET and one write for each change of the list.
