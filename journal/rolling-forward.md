# Where a crashed host gets its last writes back

Since 0.4.0 [nothing is rolled forward](never-roll-forward.md). This is how it was before.

## The problem

Two complaints had one cause: a roll forward read history, and used the journals only once the store had been silent for 3 s.

- A splitter with 1,024 written volumes served 5.8 s after a kill, on a quiet machine. A trace of each step showed 0.7 s for all but the roll
  forward, and three rounds of 1.5 s for that: a probe of the store, the ranges that explain changed pages, and the bytes.
  Each call opened the group's history for one volume, and the node listed the log's tail again whenever two volumes had attached at different positions.
- The journals free a write once it is shipped, about 5 s after it, and the primary is synced every 10 s. So after a power cut a host usually lacked writes that
  only the store had, and waited for it. A site whose uplink comes back last had no disks.

The first guess was the saves of the notes, as in [a replacement](replacing-a-splitter.md). They were a tenth of it.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Fewer calls of history for each volume, and a better cache on the node | It leaves the wait for the store. And each call for shipped writes fetches their segments again, which the benchmark had never shown, as it kills before they are shipped. Not built |
| Serve the primary as it is, inside a gap | NBD allows it, as the lost writes were not flushed. But they were acknowledged, and a `slow` group promises no gap. Not built |
| Sync the primary before the journals free a write | Shipping would wait for the slowest host's disk, and for ever for a dead one. Not built |
| Release later, by the hosts' checkpoints | "Released" means "shipped" to recovery, repair, draining, the backlog's size and the pacing of copies. Each would need the difference. Not built |
| Release as before, and keep the records as a favour | Built. Nothing relies on them: a read that finds none falls back on history |

With the last, and one pass over the log for all of a host's volumes, the same start takes 1.1 to 1.4 s, and the roll forward about 0.15 s of that.

## What is left

A host still waits for a silent store if the journals have given up its writes: after 15 minutes in which the group went on shipping without it, or
on journals that are a quarter full. Keeping them for good would let one dead host fill a journal, since segments are shared and the log is freed in order.

A host of a `gap` group that lost power outside a gap waits for the cluster. Its tally of acknowledged writes lags by up to 200 ms, so even an idle one cannot
prove that its primary is whole.

So does one whose splitter was only killed. Commit 190fd95 let that start alone, if the boot was the same and the pages of the last look were unchanged, on the reasoning that the page cache
then has every write. It lost saved writes in the lab. A file system can lose its cache within one boot, and the look, which is not synced, goes back with it and agrees. The simulator
had passed it, since there only a reboot drops a cache.

## What went wrong

- The journals' path had run only when the store was down, and hid two wrong answers. It skipped copies, so it brought back a write that the primary had failed,
  over the copy that had mended history. And it passed over records that the log lost while it read. The leader now checks each volume's last record around every page.
- The first version kept records only of the open epoch. Nodes that outlive their host on a battery ship everything, and their own restart then closes that epoch, so the test of
  just that story failed. Released spans now stay in the placement, and a draining node does not count them.
- A test that only turned the store off passed without the change: the nodes' cache of their uploads answered. The tests restart the nodes too.
