# Collection

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

## Space against traffic

`-m bench.upkeep even|skewed --rate 5 --minutes 15`. Three groups write new 8 KiB pages over a link of two thirds of their rate, with `--keep-all 60s --keep 30s:3m --keep 2m:8m`. Traffic is on the site's link, for each byte of new packs.
Each row is the last four minutes of one run, at or just before `c0d7c07a`, on an overloaded machine. Each ended with a clean `check --read-data`.

| Writes | [Prices](../../docs/upkeep.md) | Stored over needed | Uploads | Downloads |
| --- | --- | --- | --- | --- |
| *Target* | | *1.5* | *1.7* | *0.8* |
| Even | The defaults | 1.76: **missed** | 1.07 | 0.50 |
| Skewed | The defaults | 2.34: **missed** | 1.19 | 0.62 |
| Skewed | `download=0.02` | 1.60: **missed** | 1.36 | 1.22: **missed** |
| *Target with an upkeep node* | | *1.3* | *1.1* | *0.1* |
| Skewed | The defaults | 1.32: **missed** | 1.00 | 0.21: **missed** |

The number of objects was still rising when these runs ended. No run has lasted an hour, or had a database. [The journal](../upkeep.md#when-to-rewrite) has a model's whole curve.

## Does the store level off?

These runs are from before upkeep went by prices. They rewrote packs as `prices = "free"` does.

`-m bench.steady even|skewed|database --site DIR`. Three nodes of 8 cores each lead one group, and a fourth machine is the hosts and the store, whose
link carries 100 MB/s each way. Retention is `--keep-all 60s --keep 30s:3m --keep 2m:8m`. The first two loads write new 8 KiB pages that compress 4:1, and fill
their volumes in 30 s; what they need is worked out from the policy. The third is PostgreSQL updating random rows. Its need is what an empty cluster stores for the same points.
Figures are of the second half of one run of an hour each, at `8244e36`, on virtual machines.

| | Even | Skewed | PostgreSQL | Target |
| --- | --- | --- | --- | --- |
| Hosts wrote, for each node | 50 MB/s | 50 MB/s | 53 MB/s | 50 MB/s |
| Needed | 9.9 GB | 7.9 GB | Not measured; 1.8 GB if the simulation below is scaled up | |
| Stored over needed, third and last quarter | 1.38, 1.40 | 1.40, 1.43: **missed** | 4.3 and 4.5 GB, about 2.4: **missed** | 1.4 |
| Objects, the same | 3,647, 3,607 | 4,413, 4,391 | 6,694, 8,689: **missed** | Level |
| Uploads: before anything expired, and then | 39, 63 MB/s | 41, 69 MB/s | 6, 8 MB/s | |
| Downloads | 66 MB/s | 76 MB/s | 65 MB/s | |
| Highest lag | 9 s | 7 s | 14 s | 30 s |
| A minute's write p99: before anything expired, and then | 14, 37 ms: **missed** | 11, 39 ms: **missed** | 11, 23 ms: **missed** | 1 ms more |
| The same for a host of 1 MB/s on a fifth machine | 17, 28 ms: **missed** | 8, 17 ms: **missed** | 13, 33 ms: **missed** | 1 ms more |

The machines' network is tunnelled, so the store's traffic takes their cores, and shares a tunnel with the writes. The runs do not tell that from the cost of collecting.
The first two runs ended with a clean `check --read-data`; PostgreSQL's ended without one.

- **A collection of new pages takes about 20 s** here, most of it round trips on a busy downlink. That is a third of `--keep-all`, and what expires meanwhile is reckoned at a fifth of the store's need. That
  share falls as retention grows.
- **[Refresh](../../docs/design/history.md#refresh) stores cold data twice** until the older points expire, in up to a twelfth of the store.
- **A collection of PostgreSQL's deltas takes 2.5 to 3 minutes**, since it reads the store nearly twice. After 23 minutes, 2.2 GB of its packs were shown by moments that had not been thinned yet, 0.7 GB were only
  the bases of those, and 1.0 GB were dead.
- **PostgreSQL's objects rose** because refresh did not see which packs had been hollowed. That is mended since `9b0af53`, which has only been simulated.

`aging-bench` plays one such database, at a twentieth of its size, to whole nodes in the simulated world. Give it the folder of the [stream](../../bench/streams/README.md) `pgsteady`. At `9b0af53` the last two quarters
of an hour held 2.4 times their need, in 1,693 and 1,566 objects. [The journal](../dead-bases.md) has what was tried.

## What a collection costs

With nothing to free, `varve gc` made 354 requests for 12,183 packs and 12,790 timeline objects, or 0.014 for each (target 0.05), in 8 s. It made 277 for a tenth of them.

`collector-bench` (`cmake --build --preset release --target collector-bench`) goes further. It writes the real timelines and pack directories of 40 days, with hourly points for 30, and has real
nodes adopt them in the simulated world, where a request takes 50 to 300 ms. Packs have no frames, and 16 pieces each. Hollowing and the scrub's downloads are left out. These rows also lack thinning's last looks, which it now takes: [the journal](../upkeep-on-every-node.md#last-looks) has a run with those. Time is simulated, and excludes the CPU's,
which is that of all nodes together. Each row is one run, just before `13e9c27` unless it says otherwise.

| Packs, groups | Nodes | Collection | Time | CPU | Requests | Most of one node | Downloads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11,000, 4 | 3 | Nothing to free | 8 s | 0.1 s | 1,124 (0.055 an object) | 498 | 6 MB |
| 117,000, 4 | 3 | Nothing to free | 7 s | 0.4 s | 1,366 (0.009) | 586 | 3 MB |
| 150,000, 4 | 12 | An hour's | 13 s | 0.8 s | 1,893 | 376 | 3 MB |
| | | A day's | 22 s | 5 s | 9,909 | 1,764 | 27 MB |
| | 120 | A day's | 23 s | 14 s | 10,390 | 1,517 | 27 MB |
| 1,200,000, 32 | 12 | The first, with no ledger | 460 s | 192 s | 1,439,009 | 127,456 | 6.2 GB |
| | | An hour's | 16 s | 14 s | 13,621 | 2,592 | 36 MB |
| | | A day's | 36 s | 48 s | 77,412 | 8,720 | 215 MB |
| The same, half of them deltas | 12 | An hour's | 15 s | 8 s | 13,099 | 2,065 | 38 MB |
| | | One that follows an hour's copies, at `8244e36` | 294 s | 45 s | 104,436 | 14,571 | 51 GB |
| | 120 | An hour's | 14 s | 18 s | 13,655 | 1,368 | 37 MB |
| | | One that follows a day's copies | 113 s | 68 s | 89,447 | 1,535 | 35 GB |

The oldest history of a group is walked about once a day, so one hour's collection mostly misses that, and the projection takes a 24th of a day's. With 1,600 pieces in a pack, each new piece added 17 µs and 160 bytes.

| Projected, not measured: 12 million packs, 320 groups, 100 million writes an hour, 12 nodes | Time | Of an hour's downlink at 400 MB/s |
| --- | --- | --- |
| The ledger and the groups, with all their CPU time on one core | 4 minutes | 0.03% |
| Walking the hour's writes, on one core of each node | 4 minutes | 1.2% |
| Following copies, if there are deltas | 5 minutes | 3.6% |
| In all | 13 minutes (target 15) | 4.8% (target 5%) |

Following copies stays that cheap only because a collection stops at about 50 GB, which both stores with deltas reached. Past that it keeps whole base frames, which costs space. The collecting node's memory was not measured at that size.

`-m bench.collection` has two more cases, last run at `027693f`:

| Case | | Figure | Target |
| --- | --- | --- | --- |
| `scale`, on 4 cores: walking 1 million retained writes | Time, CPU, memory added | 3.7 s, 0.7 s, 39 MB | |
| The same with 10 million | | 9.9 s, 3.0 s, 64 MB | |
| `idle`: 400 groups | Uploaded, without request headers | 1.87 KB/s, in 6.8 requests a second | 10 KB/s |

## Under faults

`-m bench.soak` collects constantly under heavy duplication, with a fault in each round. A run of 61 minutes at `8244e36`, on a busy machine, with 86 faults and 49 collections, restored 1,098 retained points exactly,
568 of them from the store alone. All nine runs of `check --read-data` were clean.
