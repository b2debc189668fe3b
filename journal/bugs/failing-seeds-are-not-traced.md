# Some failing seeds are not traced

**Found by** the simulator, in sweeps beyond the first 2,000 seeds. **State:** open.

## How it showed

| Commit | Seed | Complaint |
| --- | --- | --- |
| `24c72014` | 4674 | After a leader stood still while both other nodes restarted, its group refused every time since its start |
| `24c72014` | 2692 | After every node went back with its memory, a gap took in a moment that a standby held. After an adoption, the standby needed `--take-back` |
| `7a430f0c` | 8664, 9396 | A moment's bytes were not those of its date |

## Cause

None is confirmed. 8664 looks like [a paused machine's label](paused-machine-mislabels-history.md), and 9396 like [a `latest` inside a bypass](latest-can-be-dated-inside-a-bypass.md). [The sweeps' entry](../failing-seeds.md) has these, and others that only look like bugs which are fixed.

Seed 5033 has [an entry of its own](stale-job-stores-a-version-twice.md).

## What was tried

No fix has been tried.

## Test

None has been written. Only those commits replay the seeds.
