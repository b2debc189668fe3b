# Failures: rarer cases

[The manual's page](../../docs/failures.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Combinations

| Failure | Cost | What to do |
| --- | --- | --- |
| A node fails together with etcd's leader | Writes wait for etcd's election too. After a crash that is still under 1 s | Start both |
| A node's virtual machine goes back to a snapshot with its memory | Nothing, while another copy answers. If that is silent, later moments are refused, and its writes are put back when it returns, after a gap, or kept for [a rescue](../../docs/rescue.md). If every copy goes back, later moments are unproven, and a gap from before the lost writes opens once their splitter is heard | Take a node's snapshots without its memory |
| The nodes have too little CPU, and a node or a rack is lost meanwhile | Writes wait. [Few logs move at a time](../../docs/design/log.md#under-overload), and slow nodes are not taken for dead | Nothing. Recovery ends once there is CPU to spare |
| Only one node is alive | Writes wait, or in a `gap` group go on unprotected | Start a second. Meanwhile [`varve bypass`](../../docs/overload.md#bypass) frees a host's writes within 3 s, inside a gap, unless its splitter has restarted |
| A host loses power as well, when the cluster has lost writes | A gap from the first lost write. Its primary has every acknowledged write | Nothing |
| Nodes and hosts all stop at once, and one copy is damaged where a group's last record would be | A gap, since nothing shows that the other copy has every write. Each volume is copied again | Replace damaged disks soon |
| etcd has no quorum, or most of its disks begin to take over 250 ms to sync | Writes go on until the journals fill, except in a group that was moving just then. There is no failover, shipping or administration, and a stopped splitter of a `slow` group cannot start. Moments that are not shipped restore once every host has been heard after them | Start its members. On slow disks restart them, or give them disks of their own |
| A crash leaves a sector unreadable under a write | A gap, until that sector can be read or has been written | Write it, or replace the disk |
| A whole host or its state directory goes back to a snapshot, with or without its memory | Once the volume has gone on, the disk is refused unless it equals `latest` | To keep the revert, add the `--supersede` that the refusal names. The volume is copied again, inside a gap |
| A host is cloned | Nothing: the clone is refused while the original answers, and once that has gone on for about 0.1 s. A fresher one passes for the host after a power cut, and the moment with the original's last writes [is pinned](../../docs/hosts.md#stops-crashes-and-mistakes) | Remove the state directory from the clone, and give it its own group |
| A host dies together with one of its group's nodes | Later moments are refused until either is back. If the host is first, it compares its volumes to prove them | Start the node first |
| A host dies again while history follows its primary | Its group may have no new point until it returns | Start its splitter, or retire the volume |
| A host crashes when one of its group's nodes has been wiped and the other has restarted | A gap, while its volumes are copied again. It begins at that restart | Nothing |

## The comparison after a crash

Until the comparison has passed a range, the first write there waits for its checksum to be saved, so it erases no evidence.

If the primary cannot be compared, the moments since the crash stay unproven. `varve verify --repair` ends the comparison at once.

## Rarer single failures

| Failure | Cost | What to do |
| --- | --- | --- |
| One node cannot reach the store or etcd | Its groups ship nothing for about 20 s, until other nodes take them | Mend its link |
| Nodes fail again and again | Each new leader ships its backlog afresh, so journals fill and hosts are slowed | [Size the journals](../../docs/sizing.md) for minutes of writes |

| Failure | Cost | What to do |
| --- | --- | --- |
| Both copies give read errors | The group ships nothing, and after a restart its writes wait | Mend either disk, which loses nothing. Or run the `varve group accept-loss` that `status` gives, which opens a gap |

| Failure | Cost | What to do |
| --- | --- | --- |
| A primary goes back, loses synced writes, or is written by another program | The primary is kept, and copied again inside [a gap](../../docs/primaries.md#which-moments-are-affected). The moment before is pinned for seven days | To go back, run the `rollback` that `varve group show` names |
| A host goes back to a snapshot, or loses its state directory or its primary | The disk is refused unless it equals `latest`. Accepting a disk copies the volume again, inside a gap | Restore the volume, or [say what the disk holds](../../docs/recover.md#protecting-another-disk) |

## Witnesses

| Witness | Knows of |
| --- | --- |
| A splitter that has kept running, or that stopped cleanly | Every write |
| etcd, while it was up | Writes older than 200 ms, or 10 ms for each node if that is longer, and every moment that was called exact |
| The store | Every moment that was called exact while etcd was down |
| A host's state directory | Writes older than 200 ms and one sync. After a kill, every write |
| The primary, in the background comparison | Any write of which it still holds a byte |
