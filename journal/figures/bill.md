# The store's bill

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.bill` writes 90 MB/s to three nodes, and counts for 80 s. Each row is one run, at `e6cb7cf`, on one machine that was overloaded by other work.

| Groups | Commits a second | Requests a second | `varve plan` says at most | Highest lag |
| --- | --- | --- | --- | --- |
| 12 | 2.7 | 18 | 37 | 8.5 s |
| 200 | 17 | 75 | 180 | 17 s |

Nothing expires in so short a run, so it has none of the collecting and rewriting that the plan allows for. The [runs of an hour](collection.md) have.
Here each is beside the plan of that time, which knew no prices, for its rates, retention and link. PostgreSQL's is for `--reduction 33 --data 8.4GB --data-reduction 10`; the default for the last gives 10.6 GB.

| | Even | Skewed | PostgreSQL |
| --- | --- | --- | --- |
| The most that was stored, and the plan's size | 14.9, 20.2 GB | 12.0, 20.2 GB | 4.9, 5.6 GB |
| Uploads, and the plan's | 63, 96 MB/s | 69, 96 MB/s | 8, 11 MB/s |
| Downloads, and the plan's | 66, 96 MB/s | 76, 96 MB/s | 65, 71 MB/s |

So the plan is an upper bound for these three loads. It has not been compared with a month's bill.

## Verifying every base

`-m bench.bases --seconds 45` changes a few bytes in random pages, at 0.95 MB/s, of a volume that takes 134 MB in the store. It uploads 0.01 MB/s. Each figure is of one run, on one machine that was overloaded by other work.

| `store.verify_bases` | Requests a second | The store reads, if it verifies in place | The node downloads, if not |
| --- | --- | --- | --- |
| `false` | 7.7 | 134 MB, once in six hours | 17 MB in the run |
| `true` | 8.7 | 8.6 MB/s | 8.7 MB/s |
