# A second site

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

These are from one run each, on a machine with 32 cores that other work kept fully busy, so the times are only upper bounds. The store has its default latency and faults.

| `bench.standby --groups 200 --size 8 --rate 15 --seconds 90`: generated rows | | Target |
| --- | --- | --- |
| The last of 200 groups is behind the bucket by | 3 s usually, and 6 s at most | 30 s, at 50 MB/s |
| Downloaded, of what is uploaded | 1.02 times | 1.3 |

A standby of 1,000 empty groups starts and catches up in 26 s, and they are released in 0.4 s.

| `bench.second_site --scale 50 --seconds 20 --unshipped 0`: PostgreSQL with 791 MB, on two hosts | | Target |
| --- | --- | --- |
| Downloaded by the standby under pgbench, of what is uploaded | 1.03 times | 1.3 |
| From losing the site until a transaction is committed and protected | 33 to 34 s, of which `adopt` takes 15 or 16. It was 20 s before [first reads were checked](../checked-reads.md) | 60 s |
| Failing back: PostgreSQL is stopped for | 19 s | 30 s |
| Failing back after 0.9% has changed: downloaded, of a full restore | **81%: missed** | 3 times the change |

A database's packs shrink too well to afford [block sums](../../docs/format/packs.md#block-sums), so what later writes have left of their pieces is fetched, changed or not. That lies in nearly every frame.
So reading a standby's disks back also downloads 87% of a restore, with an empty disk cache (`--scale 20 --seconds 10`).
Data that does not compress is fetched in strips: 1% of scattered pages in 96 MiB download 1.5%.

A database's new pages are differences from older frames. So a standby that restarts, and so has an empty disk cache, downloads a busy database once more. Under pgbench that was 12.7 times the uploads for the first 40 s, or two thirds of the bucket, and then 1.26 times.
