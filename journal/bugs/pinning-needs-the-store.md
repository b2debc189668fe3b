# Pinning needed the store

Found by model testers of the operator's tools and of the core.

Once a group had been thinned, `bookmark create --pin` and `bookmark pin` failed with 3 while the store was down. They read the list of thinned points from it, to see whether the moment still exists.

They now read [its copy in etcd](relisted-points-bring-back-collected-moments.md). Reading the list only for old moments would have covered the present alone. Where there is no copy, as before the first collection after an upgrade,
the store is still needed.

`ThinnedPoints.PinningNeedsNoStore` shows it. It costs nothing more.
