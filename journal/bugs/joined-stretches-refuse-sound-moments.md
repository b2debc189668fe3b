# Joined stretches refuse sound moments

**Found by** reading [the limits](../../docs/limits.md). **State:** open.

At 20,000 unproven or suspect stretches in a group, the two closest are joined at once. The sound moments between them are then unproven or suspect too. Nothing proves that no design could keep them, so this is a bug, and not only a limit.

No fix has been tried, and no test is expected to fail.
