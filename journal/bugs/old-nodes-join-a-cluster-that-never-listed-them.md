# Old nodes joined a cluster that had never listed them

Found by a model tester of the core, in the fix of [a node that was left on the old release](node-left-on-the-old-release-erases-bookmarks.md).

A new cluster started on an empty etcd, and two machines that still had 0.2.0 started last. They listed themselves under `nodes/`, saw only each other, and took every other node for removed. They opened an epoch with a gap, and
saved writes were lost. One such node alone kept any other from restarting, as it was "most" of the old list.

The fix had barred old nodes by name, and these names were unknown. Its author had thought of one such node, found it harmless, and not thought of two.

The option that had been rejected is the one that works for any name: a value under `nodes/` that cannot be decoded. An old node then never gets past loading its directory. The fear had been of a running node, which meets that value and
does not end. But the key sorts first, so such a node is left with no peers, and can open no epoch. It is written a second after the old list is erased, so that running nodes have ended. Once it is there, new nodes look no further.

`OlderReleases.OneThatANewClusterHasNeverListedCannotBeginAndHoldsUpNoOther` shows it. Such a node logs that it cannot watch `nodes/`, and is not in `varve status` until it is upgraded.
