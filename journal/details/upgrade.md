# Upgrading: rarer cases

[The manual's page](../../docs/upgrade.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Reloads and the switch

A reload counts only while the old process runs and the new package stays installed. It leaves a process that checks both, and ends otherwise.

If fewer than two old nodes are left and the steps are finished anyway, the switch ends the old splitters, which takes up to a minute.

A host that is slow to hand over holds the others for 4 s, and for 8 s in later attempts. A node up to 0.3.0 that is started after the switch says "malformed data". `status --json` has the releases under `releases`.
