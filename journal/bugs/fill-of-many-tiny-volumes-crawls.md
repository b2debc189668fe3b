# A fill of many tiny volumes crawls

**Found by** a model, in [a run of every feature](../every-feature.md), and again by a model tester. **State:** open.

## How it showed

A group of 700 volumes of 4 KiB is filled onto new disks. That is under 3 MiB, yet it takes minutes.

## Cause

By reading, each volume makes its own pin, and lists all bookmarks. In one run on a busy machine, 164 volumes were filled in 30 s. By then one node had used 21 s of CPU and one member of etcd 14 s, against the splitter's 4 s. A volume that had its pin was filled within 50 ms.

## What was tried

The first guess was that hundreds of changes to one list of bookmarks undo each other's compare-and-swap. Each row is one run of the case, on a busy machine:

| Build | Filled after 30 s, of 700 |
| --- | --- |
| Unchanged | 87 |
| A splitter's unpins queue behind its pins, eight at a time | 112 |
| Also, a node changes one list at a time | 136 |

So that is a small part, and neither was kept. A profile of the node showed no single hot spot. For each volume it decodes the catalogue and the log's state, which both list all 700, and replays the unshipped records. The work grows with the square of the volumes.
One pin for all the volumes of a `--from` would remove it, but grants, releases and `wait --filled` all go by a pin for each volume.

## Test

`tests/known_issues/hangs/fill-of-many-tiny-volumes-crawls.py` is expected to fail.
