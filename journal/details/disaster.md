# Disaster recovery: rarer cases

[The manual's page](../../docs/disaster.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Adopting

An owner that cannot reach the store, or runs a release before 0.4.0, does not answer `adopt`'s question whether it is alive. Of two clusters that adopt at once, one ends up `fenced`. Until it adopts, a cluster that was made from a kit refuses to create a group.

A standby that cannot reach the store any more is some seconds further behind than the lag.

When failing back, `--verify-within 7d` spares the standby reading its disks again, and `adopt --fence` saves the 7 s. An old disk is refused until it has been brought up to date.

| If | Do this |
| --- | --- |
| A was lost during an added volume's first copy | No point has that volume. Retire it, unless its disk has survived. If the application needs it, go to a point from before it was added |
| A was lost during a rollback | The group is not served, so a plan stops there. Wait for `varve wait GROUP --checked`, run the `varve rollback` that `adopt` printed, and go on with `--resume` |
| B was started only after the loss, and has two nodes down | Add `--accept-loss`, as after [losing etcd](../../docs/operate.md#losing-etcd) |

## A bucket that has gone back or is lost

A standby may hold the only copy of the lost writes, so it refuses to follow, and a plan refuses to use it. To go on from its disks, release them and [protect them with `--supersede`](../../docs/recover.md#protecting-another-disk).
To go on from the bucket, run it with `--take-back --once`.

A node whose `store.url` names another bucket than most nodes' also shows as `shipping-fails`. Correct its config and `cluster.toml`, and restart it.

| `adopt` refuses while | Do this, or add `--accept-loss GROUP` |
| --- | --- |
| A splitter that did not stop cleanly is silent | Start it. Its disk may need the unshipped writes |
| A pinned or hand-made bookmark is not shipped | Restore it, which works if the nodes have all of its bytes. Then delete it |

If the bucket has lost only the objects that identify it, and still has history, `adopt` gives nothing up. Run `varve check` afterwards.
