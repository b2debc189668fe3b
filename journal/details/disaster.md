# Disaster recovery: rarer cases

[The manual's page](../../docs/disaster.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Adopting

An owner that cannot reach the store, or runs a release before 0.4.0, does not answer `adopt`'s question whether it is alive. Of two clusters that adopt at once, one ends up `fenced`. Until it adopts, a cluster that was made from a kit refuses to create a group.

A standby that cannot reach the store any more is some seconds further behind than the lag.

When failing back, `--verify-within 7d` spares the standby reading its disks again, and `adopt --fence` saves the 7 s. An old disk is refused until it has been brought up to date.
