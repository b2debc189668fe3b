# Listing the points again dropped a pinned bookmark

Found by a first group of model testers and reviewers of 0.2.0.

A group's list of thinned points was lost after `--keep-all` had been lengthened. The list was made again without the pinned point, and a collection deleted its data.

The new list came from planning retention afresh. With the longer `keep_all`, that plan took the pinned time for one of the moments that are all kept, and so did not list it. But the timeline had long been thinned there.

Now [a copy in etcd](relisted-points-bring-back-collected-moments.md) gives the list back as it was. Where there is none, the plan is made as if `keep_all` were zero, so it offers every pin and every tier's point, and those
before the timeline's own limit are listed. Passing only the pins past the plan would have dropped the tiers' points of that stretch. That commit is refused if the policy or the pins have changed meanwhile, as a thinning's is.

`ThinnedPoints.AListThatEtcdHasNoCopyOfKeepsThePinsThoughKeepAllHasGrown` shows it. The fix costs nothing.
