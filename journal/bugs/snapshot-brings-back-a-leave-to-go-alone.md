# A snapshot brings back a host's leave to go alone

**Found by** seed 1663 of the simulator, at `a21e946d`. **State:** open.

## How it showed

| Time | What happened |
| --- | --- |
| 19.29 s | A group of three hosts was changed from `gap` to `slow`. The first host went on writing through the log |
| 21.58 s | Every copy of the log lost power. It had no leader until 28.35 s |
| 24.31 s | That host's state directory and primary went back to 15.80 s, when the group was `gap` |
| 26.57 s | Its splitter started alone, as that old note allowed, and acknowledged writes |
| 30.67 s | It had reached the cluster, and was refused as stale. It ended without telling the log of those writes |
| 31.06 s | The second host's gap closed |
| 31.72 s | The standby took 31.113 s as exact. It has the second host's writes up to then, and lacks those that the first made alone |
| 33.70 s | The first host was started again, and history took its primary inside a gap |

## Cause

The log waits for a silent host only while that host has leave to go alone. The host gave its leave up after the change of policy, and the snapshot brought it back. So the log took its silence for a dead host's.

The restart of the nodes left no doubt on that volume, probably because the splitter before the snapshot had testified to its last write. That was not confirmed.

It is of the same kind as [a machine that goes back to before its group gained a host](reverted-hosts-bypass-is-served.md).

## Options

None is built or timed.

| Option | Verdict |
| --- | --- |
| A splitter that has written alone tells the log before it is refused as stale | It would mend this seed, but not a host that stays cut off. A clone must not open a gap that way |
| A group that was ever `gap` waits for each silent host | It mends the kind, but one dead host would hold such a group's `latest` back for ever after |
| Never start alone after a reboot | That is what `gap` is chosen for |

## Test

None. Only that seed has shown it, at that commit.
