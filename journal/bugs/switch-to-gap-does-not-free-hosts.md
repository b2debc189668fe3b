# Changing to `gap` freed no host that was waiting

The first check by model testers found it. A splitter may go alone only once the log has saved its vouch, and both that and the news of the policy queued behind the waiting write.

A splitter whose write has waited 2 s now asks for the policy. Once that allows it, it attaches anew, which vouches before it sends any write. Letting a vouch overtake writes would have broken the order of write ids. Going alone first would let the log serve moments that lack acknowledged writes.
It costs one call every 2 s for each stalled volume.

While no leader answers at all, the host still waits. The log does not know that this host may go alone, so a later leader would serve the moments of its silence as exact, without those writes. Only a saved vouch tells it, and nothing can be saved.

`Stalling.AChangeOfPolicyFreesAWriteThatWaits` shows it.

That is no longer beyond a fix. Every exact moment now passes through [etcd](../etcds-note.md), and so does a change of policy. The change could mark the placement, and a leader that finds the mark could hold later moments
for each splitter's vouch before it notes them. A splitter could then go alone on any node's word. It is not built. `KnownIssue.SwitchToGapDoesNotFreeHosts` shows the wait.
