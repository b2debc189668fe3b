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

The copy names the object that it is a copy of, so it is never stale, only absent. At first only a collection wrote it, so it was absent after an upgrade, an adoption, or a crash just after a thinning. A leader now
copies any list that etcd lacks within seconds (`ThinnedPoints.ANewLeaderCopiesAListThatEtcdLacks`).

A list of over 512 KiB when compressed had no copy. Its copy now lies in the bucket, beside the group's catalogues, and etcd only notes that. Cutting it into several values would have moved the limit, and put megabytes into etcd at each thinning.

## The limit

That leaves a list that the store destroys before it has been copied, or together with its copy. It is still made from the policy. Nothing else records the earlier policies, and reading a candidate back cannot tell a collected moment
from a damaged one that was retained: dropping it would hide a loss, and free what may yet come back. Two buckets, one thinned under today's policy that has also lost some packs, and one thinned under a coarser one, are then the same.
Such a moment is refused with exit code 6, and never gives wrong bytes.

`ThinnedPoints.ALostListComesBackAsItWasThoughThePolicyHasChanged` shows it, and `ThinnedPoints.AListThatIsTooLongForEtcdComesBackAsItWas` the long list. It costs one key for each thinned group, and one GET and one write for each change of the list.

## A second model's reading

The limit is accepted, as a case of the store destroying what no node has. The list is the only record of which moments were kept, and another copy only lengthens what must be lost. The outcome is a refusal, never wrong bytes.
