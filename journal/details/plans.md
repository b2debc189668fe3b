# Recovery plans: rarer cases

[The manual's page](../../docs/plans.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Runs

A volume that has been retired since the plan's `point` comes back as a new one, from the standby's disk.

`--resume` never runs `start` over what an earlier run has started since the machine's boot. A failure after the release says which groups are released, since no standby keeps those current. The report marks an unproven point, and a relative one.
