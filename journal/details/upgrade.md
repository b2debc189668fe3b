# Upgrading: rarer cases

[The manual's page](../../docs/upgrade.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Reloads and the switch

A reload counts only while the old process runs and the new package stays installed. It leaves a process that checks both, and ends otherwise.

If fewer than two old nodes are left and the steps are finished anyway, the switch ends the old splitters, which takes up to a minute.

A host that is slow to hand over holds the others for 4 s, and for 8 s in later attempts. A node up to 0.3.0 that is started after the switch says "malformed data". `status --json` has the releases under `releases`.

If both releases speak the same protocol, the node of step 1 joins at once.

## When something goes wrong

| Situation | What to do |
| --- | --- |
| A splitter has stopped cleanly | With only `slow` groups it is not waited for: upgrade it before you start it. With a `gap` group, start it on the old release, and do step 4 |
| A node or splitter restarts before the switch | After its reload it runs the old release, from a copy named `old-program` in its directory. Before its reload, or if that directory is `noexec`, it can only wait for the switch |
| A host is slow to hand its clients over | Other hosts' writes wait 4 to 8 s, and the switch is called off. The command names the host, and tries again until `--timeout`. If the host refuses three times, it exits with 1 |
| A new splitter dies during the switch | It restarts by itself. Its clients may have to connect again |
