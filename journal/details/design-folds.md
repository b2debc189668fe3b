# Folds: thresholds and rare cases

These go with [the design page](../../docs/design/reduction.md#compressed-data), which explains the rest. *Work* is a count of steps, each worth about a nanosecond.

## Finding blocks

The search is in `src/node/reduce/`, beginning with `unfolder.cc`, and the codecs are in `src/stored/fold/`.

The search knows codecs, but no file system or application. It joins a volume's writes in a batch where they lie end to end, and searches each such *track*.

| Codec | Found by | Such as |
| --- | --- | --- |
| Snappy | Parsing at every byte | LevelDB, RocksDB |
| LZ4 | Parsing after whatever could be a block's length | RocksDB, `.lz4` files with independent blocks |
| LZF | Parsing after Redis's mark and lengths | Redis's snapshots and rewritten logs |
| zstd, at level 3 or like it, with no dictionary | Its magic number | RocksDB |
| Deflate | A gzip, zlib or zip header | Rotated logs, Git's objects |

A deflate stream is cut into folds of about 512 KiB of text (`deflate_follower.h`). Each carries the earlier text that it may refer to, so a read need not start at the file's beginning. Other folds are about 8 KiB of the host's bytes, or one longer block.

A long gzip file is one deflate stream, which a file system or a VM's image may scatter over the volume. Where a write ends in mid-stream, the search tries the write at the next address,
then the others that look compressed, and then the next batch. Any bits decode to something, but only in the right ones does each repeat go on for as long as the text repeats.

Batches are unfolded side by side, in jobs of a MiB or two, so one volume can use every core. Only following a volume's deflate streams keeps the batches' order.

## What is stored as it came

- Other codecs, such as xz and Brotli, and encoders whose choices no predictor guesses, such as zstd at high levels.
- Encrypted data, and what is compressed inside a compressed block.
- A block with over 3 MiB of text. That includes a long zstd file, which is one frame.
- A block that is split between two batches, or between two places on the volume, except in deflate.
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

Work is counted in steps and not read from a clock, so the same input gives the same result (`habits.h`).

A first copy's deflate streams are unfolded only while the cores are not the limit.

Before a node unfolds a batch, it notes a fingerprint of each write in its file `unfolding` (`suspects.h`). If the process dies meanwhile, the next one stores
those writes as they came. So a write that crashes a parser costs each node one restart at most.

## Reads and collection

A read of any byte of a fold needs all of its text. An LSM store gathers a table's rows from many others, so a fold may copy from 12 frames, and one more for each 512 bytes of text.
They are fetched side by side, and their chains of bases are [no longer than any other](../../docs/design/reduction.md#what-a-read-costs). So the first read of a table may fetch 100 MB, and later ones little.

Collection keeps the folds that a needed byte lies in, and the bytes that their text copies.
