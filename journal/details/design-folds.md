# Folds: thresholds and rare cases

These go with [the design page](../../docs/design/folds.md), which explains the rest. *Work* is a count of steps, each worth about a nanosecond.

## Finding blocks

A long gzip file is one deflate stream, which a file system or a VM's image may scatter over the volume. Where a write ends in mid-stream, the search tries the write at the next address,
then the others that look compressed, and then the next batch. Any bits decode to something, but only in the right ones does each repeat go on for as long as the text repeats.

Batches are unfolded side by side, in jobs of a MiB or two, so one volume can use every core. Only following a volume's deflate streams keeps the batches' order.

## Deflate that is stored as it came

- The rest of a deflate stream whose start was missed, for example after a failover, or which goes on in the middle of a write.
- The parts of a deflate stream that come a batch before their turn.

## Bounds

| What | Bound |
| --- | --- |
| Nesting | One level |
| Text for each byte that a volume writes in a batch | 24 bytes for blocks, and 32 for deflate, whose last 3.5 MiB may pass that. False starts count |
| Text in a batch | A third of `node.cache_size` up to 384 MiB, or three times the batch if that is more. Searches that are under way then still finish |
| Corrections | A third of the block, or an eighth for deflate and zstd |
| A predictor's comparisons, and so a read's | 128 for each byte of text |
| A volume's work | Comes out of a credit, which starts at 7.5 s and holds at most 60 s. Each byte that its folds save adds 1 µs, and each byte that it writes 0.5 ns |
| A volume in which nothing is found | About a 40th of it is searched for blocks |
| A node's work, with `node.effort` at `auto` | All cores. That falls by a fifth every 2 s, down to a quarter of one, while the cores are full, the uplink is not, and lag is over 30 s. It grows again once the reducer is not the limit. None at effort 1. The volumes that save most for their work go first |
| Deflate streams that wait for the next batch | Four for each of 16 volumes |
