# Unfolding in a burst, and inside a VM's image

Once batches were matched in lanes, [unfolding](folds.md) was the next turn that they took, and over a third of the CPU that a node may spend.
And inside a VM's image it found only a sixth of the gzip files' bytes.

Unless it says otherwise, a figure is of the unfolder alone, on the first GB of each tuning capture, in one run. The machine was busy, and the same program's CPU time varied by 15%.
So small changes were judged by their share of a profile, beside a function that had not changed.

| On 8 cores, with batches of 128 MiB | PostgreSQL | LevelDB | Redis | Logs | All four, interleaved |
| --- | --- | --- | --- | --- | --- |
| CPU s/GB before | 1.0 | 7.1 | 6.7 | 17.7 | 6.9 |
| **CPU s/GB now**, with one batch at a time and with two | 0.7 | 4.8, 4.9 | 4.1, 4.2 | 17.3, 15.0 | 5.2, 4.9 |
| Wall s/GB before | 0.35 | 1.32 | 1.50 | 4.09 | 1.15 |
| Now, one batch at a time | 0.33 | 0.89 | 0.76 | 3.78 | 0.94 |
| **Now, two at a time** | | 0.67 | 0.61 | 2.31 | 0.66 |

The last column has only the first quarter GB of each stream, when there is less to compact. The mean of the four is the fairer figure: from 8.1 to between 6.2 and 6.7. We had estimated a floor of 4.5, and did not reach it.

## The roofline

A fold is proved by making it again with a reader's code, so the floor is one decoding and one encoding by the host's own algorithm. In ns for each byte of text, under load:

| | Text for each byte of the stream | Parse | Predict | Write |
| --- | --- | --- | --- | --- |
| Snappy | 0.91 | 1.0 | 2.4 | 0.4 |
| LZF | 0.62 | 0.9 | 3.2 | 0.7 |
| Deflate at level 6 | 0.75 | 1.8, twice | 3.9 to sort, and 11 to walk | 1.3 |

The three predictors alone are 3.8 s/GB of the mix, and deflate's is 2.8 of that. Going far below needs another format, or a weaker proof.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Batches overlap. Only following one volume's deflate streams keeps their order | Wall time falls by 20 to 39%: the table's last two rows |
| Sixteen places are tested at once before any parser is called | About 2 s/GB on LevelDB and on Redis, where a third to a half of the bytes are plain |
| The same for gzip, zlib and zip headers, instead of three passes of `memchr` | 0.1 to 0.4 s/GB on those two |
| Snappy's two kinds of repeat, and short literals, without a branch | About a sixth of parsing and of writing: 0.3 s/GB on LevelDB |
| Deflate's table holds each symbol's base and extra bits, and a repeat is written in one step | About a tenth of parsing and a quarter of writing, which is near the noise |

What stays serial is the first of a volume's two inflations, about 1.4 s/GB of the logs.

## What failed

The deflate predictor walks 0.25 times for each byte. A walk has 10 candidates, of which 0.3 are compared in full, and 57% of walks find nothing. That looked like waste, and three designs went after it.
All gave the same guesses. A walk is a short row of loads that each wait for the last, and ends in a branch that cannot be predicted. Having fewer candidates did not make that row shorter.

| Design | The logs' CPU s/GB | The sorted places, beside it |
| --- | --- | --- |
| Chains of four bytes, followed from the *end* of the best repeat so far, which is its rarest part. Ranks give zlib's limit on tries | 34 | 18 |
| The same with places of 32 bits, so that no link is stale | 28 | 18 |
| Stretches of 32 KiB that are sorted only once, and a tag for each place, of which vectors test 32 at once (`2a4f5fcf`, removed in `72778326`) | 18 | 14 |

These gained nothing either, and like the first two were trials outside the tree: a huge page for the sorted places, prefetching four walks ahead, and prefetching LZF's table.
We also guessed that the hypervisor had turned off speculative store bypass. A counting loop of 0.37 ns a step showed that it had not.

Keeping the first inflation's text and repeats would save up to 1.4 s/GB of the logs, or 0.35 of the mix. It would more than double the text that a batch holds, so it was only reasoned.

## Scattered gzip files

A thin image puts a guest's clusters of 64 KiB in the order of their first write. So behind one part of a gzip file there often lies *another part of the same file*. The search joined writes by
address, and judged a join only by whether a sound header followed the block. Any bits decode, and a quarter of all headers are sound. One wrong join loses the rest of the file.

Counting symbols cannot tell: random bits give each symbol just as often as its code expects. But an encoder never ends a repeat that could go on, and wrong bits often do.
So now no join is trusted. The reader can stop at any symbol and be copied, and each candidate is read until two repeats have stopped short, or 512 have not. A wrong one costs a few hundred bytes, where it
cost a whole block, so every write can be tried. That replaced the cutting of tracks where their looks change, and the least size of an extent.

| Share of the logs' bytes that folds cover | On the volume | In an image |
| --- | --- | --- |
| Before | 0.210 | 0.033 |
| Each join is tested | 0.210 | 0.195 |
| **And a write that ends the stream at once is tried last** | 0.210 | 0.210 |
| With batches of 20 MiB, before | 0.178 | 0.033 |
| With batches of 20 MiB, now | 0.203 | 0.191 |

In the second row, one file of fourteen had met 45 wrong bytes that happened to end a block, and then the stream.

On the capture that no tuning saw, `reducer-bench --batch 128` reduced the logs in an image by **3.02 before and 5.68 now**, with every write read back and compared.
That includes the other changes to the reducer of the same days. On the tuning capture the second row gave 4.74.

The deflate search grew from 348 lines to 495. A Snappy, LZ4 or LZF block that a cluster's end cuts in two is still stored as it came.
