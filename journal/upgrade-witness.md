# A node is ready for an upgrade only while its witness answers

The switch ends every old node for good, so it must know that each will restart as the new release. A note in etcd said so, and
[stayed true for ever](bugs/second-upgrade-after-a-cancel-switches-unready-nodes.md). The old node cannot be asked, since it knows nothing of the installed package.

| Option | Why not |
| --- | --- |
| `--cancel` deletes the notes | It passes the first case. But a package can be taken back without a cancel |
| A note names the old node's process | The package can be taken back while that process runs on |
| Notes expire | An upgrade may take days, and a package can be taken back within a minute |
| The package's `prerm` deletes the note | Only with Debian's package, and only while etcd answers |
| A process writes the note again every second | Its word may be a second old at the switch, and it writes for as long as the upgrade is put off |
| That process calls the waiting node, as a splitter does | It must find that node, and misses a cancel while it is cut off |

So `varve node prepare` leaves a process that watches one key. When the waiting node writes that key, the process checks that the old node lives and that its own path
still leads to its own program, and writes its note again. A note counts only if its revision is later than the question's, so no clock is involved.
The question is asked again while the hosts hold their clients, since the first host may have taken 40 s.

## What is left

- A package that is taken back in the milliseconds between the last answer and the switch is not noticed. Nor is one that is taken back afterwards.
- If each release has a path of its own, and only the supervisor's setting is changed back, the witness cannot see it. `--cancel`, or a restart of that node, ends it.
- A witness that has ended leaves its note, so each survey waits 2 s for it, until a reload or a cancel.
