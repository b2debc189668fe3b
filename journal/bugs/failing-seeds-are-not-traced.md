# Some failing seeds are not traced

**Found by** the simulator, in sweeps beyond the first 2,000 seeds. **State:** open.

## How it showed

| Commit | Seed | Complaint |
| --- | --- | --- |
| `24c72014` | 4674 | After a leader stood still while both other nodes restarted, its group refused every time since its start |
| `24c72014` | 2692 | After every node went back with its memory, a gap took in a moment that a standby held. After an adoption, the standby needed `--take-back` |
| `7a430f0c` | 8664, 9396 | A moment's bytes were not those of its date |
| `226456cf`, with the commits that added strays | 5033 | The first hollowed version of a pack was written twice, differently. The seed has memory snapshots, and passes at `72a9db2c`, where it may take another course |

## Cause

None is confirmed. 8664 looks like [a paused machine's label](paused-machine-mislabels-history.md), and 9396 like [a `latest` inside a bypass](latest-can-be-dated-inside-a-bypass.md). [The sweeps' entry](../failing-seeds.md) has these, and others that only look like bugs which are fixed.

By reading, two hollowings cannot write one version: each fixes its content and then claims the version in etcd, which gives a claimed one back only if it was never sent. A node that goes back to after its claim sends the same content.
We did not follow the paths through the upkeep node, or a late upload of a pack whose allotments were dropped. The second content of 5033 may also be a rebuilt pack, which the judge excuses only after certain faults.

## What was tried

No fix has been tried.

## Test

None has been written. Only those commits replay the seeds.
