# A benchmark of the burst that cannot flatter

`bench.streams` gave 10 to 1, and said nothing of one node's speed. With a disk cache of a fifteenth of the data the same mix gave under 5,
and a node of 8 cores shipped 77 MB/s where the burst brings 273. `bench.burst` measures what a site would see.

| What flattered | What `bench.burst` does |
| --- | --- |
| Caches that hold all the data | The disk cache is a fifteenth of the bytes that the volumes hold at the end. `node.cache_size` and `node.index_memory` are as small. The upload cache is off, since at this scale it would hold every pack and hide the downloads |
| The rate at which journals fill | It counts what has reached the store. One run took 165 MB/s from the hosts, and shipped 103 |
| Three nodes sharing the work, or a node that began with all of the machine's cores | One node leads every group, and is started on its own cores. The run fails if another ever leads |
| An idle follower, which mirrors the leader's disk cache and lends it back | The follower has no disk cache. The runs below still had one |
| One group | Each stream of each capture is a group |
| Files that lie in order | One volume in four has its clusters in the order of their first write |
| A run that is cut short, with a cache that was sized for all of it | It prints the data for each byte of flash, and marks under 15 as a miss. Such a run gave 5.5 to 1, and a shorter one with a cache to match 4.3 |

## Many groups

| Option | Verdict |
| --- | --- |
| One capture to several groups | It deduplicates |
| Stripes of one volume, as `bench.streams --groups` | They cut compressed files |
| A capture cut in time, each part on the image that the earlier ones left | One part's base is what another is about to write, so it deduplicates too |
| The same on empty volumes | Too harsh, since a part rewrites rows that have not been seen. Kept as `--parts`, for when one capture must do |
| **Several captures, each with its own seed and length** | Chosen. Two minutes at 300 MB/s take 36 GB of them |

## One leader

The balancer shares groups out after 15 s, and we wanted no setting that only a benchmark uses. The second of two nodes cannot be drained.
So there are three: one is dead, and one is being drained, and takes the second copies for want of another.

## What still flatters

- A site's node follows as much as it leads, on the same cores and with the same flash. Here the follower has its own. Its CPU is in the total, and `--nodes 3` has no such help.
- Every capture of `pgstock` starts from the same rows. They are a small part of the uploaded bytes.
- The disk cache is small enough for the kernel to keep in memory, where it is not read directly.

Against those, programs' own cycles of compaction and rotation do not shrink with the caches, and all nodes share one disk.

## Beside the last release

Old is `6edc5e47`, and new is `66565bc5`, whose compute threads still [stayed in the idle class](effort.md#giving-way-to-hosts). Both ran the new benchmark.
A fresh machine: 32 cores of AMD EPYC, 128 GiB. No warm-up. Order: old 1, new 1, old 2, new 2, old 3, new 3.
One capture for all: text of /usr/share/fpcsrc, seeds 7101 and 7102, eight groups, 10,638 MB written, 4,326 MB held (so a fifteenth is 288 MB).
**In all 13 runs every restore was exact (9 volumes; 2 for LevelDB), with no gap and no traceback.** Each missed some target.

| Run | Steady MB/s | First to last | Hosts wrote | Ratio | Downloads % | CPU s/GB (leader) | Peak MB | Quiet p99 ms, before / during | Uplink % | Peak lag s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fifteenth, old 1 | 91.5 | 86.7 | 184 | 4.73 | 6.46 | 50.8 (47.1) | 1316 | 3.13 / 34.74 | 51 | 83 |
| Fifteenth, old 2 | 82.6 | 81.4 | 184 | 4.76 | 7.34 | 54.5 (50.1) | 1328 | 2.39 / 33.38 | 48 | 92 |
| Fifteenth, old 3 (noisy) | 77.6 | 71.3 | 161 | 4.89 | 7.91 | 63.5 (57.5) | 1394 | 12.10 / 70.41 | 41 | 105 |
| Fifteenth, new 1 (noisy) | 159.3 | 148.5 | 238 | 4.43 | 1.69 | 37.1 (32.5) | 2034 | 1.77 / 7.97 | 94 | 39 |
| Fifteenth, new 2 | 165.7 | 153.8 | 221 | 4.51 | 1.53 | 36.9 (32.4) | 2099 | 1.74 / 8.05 | 95 | 34 |
| Fifteenth, new 3 | 140.7 | 148.5 | 219 | 4.44 | 2.75 | 40.6 (36.1) | 2095 | 2.94 / 13.77 | 93 | 37 |
| Warm, old 1 | 80.6 | 73.0 | 178 | 7.87 | 4.83 | 58.5 (53.6) | 2853 | 2.21 / 36.87 | 26 | 93 |
| Warm, old 2 | 71.5 | 68.6 | 163 | 7.76 | 7.45 | 65.9 (60.6) | 2875 | 4.94 / 32.40 | 25 | 103 |
| Warm, old 3 (noisy) | 58.1 | 57.9 | 142 | 7.56 | 12.15 | 84.6 (78.2) | 2897 | 7.89 / 61.25 | 22 | 146 |
| Warm, new 1 (noisy) | 204.3 | 183.9 | 285 | 7.98 | 1.21 | 31.3 (29.6) | 6592 | 10.22 / 69.02 | 64 | 23 |
| Warm, new 2 | 287.8 | 200.0 | 294 | 7.98 | 1.00 | 27.4 (25.6) | 6718 | 2.19 / 23.10 | 70 | 18 |
| 16 cores, new 1 (noisy) | 382.6 | 320.4 | 440 | 8.05 | 1.48 | 29.1 (27.7) | 7137 | 3.49 / 38.37 | 1 | 15 |
| LevelDB (2,973 MB), new 1 (noisy) | 371.1 | 174.7 | 283 | 11.01 | 0.06 | 24.3 (22.3) | 4939 | 1.77 / 8.13 | 44 | 9 |

**Not run: warm new 3, `--first-copy`, `--nodes 3`, logs in a VM image, the ratio at 50 MB/s.**

### The host's noise (seconds that the 32 CPUs waited for the host / wall seconds; known only for a whole turn)
old 1: 0.9 / 229. new 1: **368.6** / 367. old 2: 2.6 / 248. new 2: 41.8 / 225. old 3: **380.7** / 301. new 3: 21.3 / 124.

### Cautions

- To fit the time, the old programs' two cases ran side by side, on 16 cores each and one disk: the leader had 8 of its own, and the follower shared 8 with the hosts.
  The new ones ran alone. That favours the new in speed, CPU and above all p99. The old warm 72 to 81 MB/s on a calm host agrees with the issue's 77; its CPU (58 to 66) is above the issue's 52.
- With a fifteenth the new ratio is LOWER than the old in every run, and the uplink is full (36 x 4.45 = 160 MB/s). The two shipped at different rates; the cause was not looked for.
- Hosts wrote for only 36 to 49 s to the new programs on the 8-core mix, so "steady for minutes" is not shown. Shipping lands in lumps: warm 288 was 200 from first to last,
  and LevelDB's 371 is more than its host wrote, in 11 s.
- With 16 cores the hosts wrote only 440 of the 600 MB/s asked, which is itself under the target of 450.

### Commands (root; scripts/build in both checkouts; the rest in the new one)

`MEM` is a folder in memory, and `DISK` one on the disk.

    bash -c '. scripts/lib/setup.sh; install_packages build streams'; mkdir -p $MEM/in
    TEXT=/usr/share/fpcsrc /usr/bin/python3 bench/streams/generate.py corpus $MEM/in/corpus   # all of `inputs` that these streams use
    c(){ d=$MEM/s$1; mkdir -p $d; ln -s $MEM/in $d/in
      for s in ${@:3}; do SCRATCH=$d SEED=$1 MB=$2 unshare -m bench/streams/capture.sh $s >$d/$s.out 2>&1 & sleep 1; done; }
    c 7101 1400 redis pgstock leveldb logs; c 7102 1100 redis pgstock leveldb logs; c 7103 3000 leveldb; wait   # 355 s, with both builds beside it
    B="/usr/bin/python3 -u -m bench.burst $MEM/s7101/streams $MEM/s7102/streams --scratch $DISK"
    export VARVE_BIN=OLD/build/bin
    taskset -c 0-15 $B & taskset -c 16-31 $B --warm --images 0 --set node.cache_size=768MiB & wait
    export VARVE_BIN=NEW/build/bin
    $B
    $B --warm --images 0
    $B --warm --images 0 --cores 16 --uplink 4000 --rate 600
    /usr/bin/python3 -u -m bench.burst $MEM/s7103/streams --warm --images 0 --streams leveldb --scratch $DISK

### What we had wrong

We expected about 6 to 1 with a fifteenth, since the reducer alone had gone from 3.5 to [6.0](bases-for-data-larger-than-flash.md). The running node gave 4.4, which is under the release's 4.8.
The new disk cache had been tuned without this benchmark. Suspects, none of them tested: the two benchmarks scale their caches differently, the old node borrowed four times as much, and at half the speed it had time to cut every slice and to compress harder.
The causes were [counted later](ratio-at-speed.md).

## After the ratio was mended

None of those suspects was the main cause: [slices served nobody until their upload had ended](ratio-at-speed.md). The clue was one capture with one size of cache.
It gave 6.0 in the reducer alone, 4.06 in a node at 142 MB/s, and 5.47 in a node with a fixed effort that other work had slowed to 52.

Old is `6edc5e47`, and new is `6338e070`. The machine and commands are as above, with seeds 8201 and 8202: 10,601 MB written, and 4,315 MB held. This time each ran alone, in the order old, new, warm.
Every restore was exact, with no gap. The 32 CPUs waited for the host for at most 7.2 s in a turn of about 200.

| Run | Steady MB/s | First to last | Hosts wrote | Ratio | Downloads % | CPU s/GB (leader) | Peak MB | Quiet p99 ms, before / during | Uplink % | Peak lag s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fifteenth, old 1 | 89.0 | 84.7 | 207 | 5.16 | 16.07 | 48.6 (46.8) | 1313 | 2.21 / 8.21 | 46 | 89 |
| Fifteenth, old 2 | 86.7 | 81.7 | 198 | 5.20 | 16.53 | 53.8 (51.9) | 1302 | 2.10 / 8.46 | 44 | 93 |
| Fifteenth, old 3 | 85.9 | 84.7 | 199 | 5.10 | 16.28 | 51.5 (49.5) | 1284 | 2.49 / 8.13 | 47 | 89 |
| Fifteenth, new 1 | 200.0 | 193.9 | 282 | 6.28 | 1.75 | 35.4 (34.0) | 2398 | 1.92 / 9.72 | 86 | 21 |
| Fifteenth, new 2 | 224.5 | 201.3 | 297 | 6.76 | 1.71 | 31.7 (30.5) | 2461 | 1.98 / 9.07 | 83 | 21 |
| Fifteenth, new 3 | 212.6 | 193.8 | 297 | 6.47 | 1.25 | 36.5 (35.1) | 2299 | 2.27 / 11.63 | 84 | 22 |
| Warm, new 1 | 264.0 | 217.7 | 297 | 8.31 | 0.05 | 30.3 (28.6) | 7289 | 2.92 / 11.28 | 73 | 15 |
| Warm, new 2 | 225.7 | 203.1 | 297 | 7.99 | 0.05 | 33.9 (31.8) | 7212 | 3.22 / 15.99 | 71 | 21 |
| Warm, new 3 | 297.7 | 185.5 | 298 | 8.42 | 0.69 | 29.5 (27.4) | 7293 | 2.56 / 10.84 | 61 | 16 |

- **A quiet group's p99 is worse than the release's in every run**, while the node ships 2.3 times as much. The gain in the earlier table came from running two old labs side by side.
- The two tables do not compare. The capture differs, and the benchmark now takes the follower's disk cache away, since its mirror had doubled the flash.
- One run of three reached 6.5, and one warm run 275 MB/s. That one was also the slowest from first to last, since shipping lands in lumps. Hosts wrote for under 40 s.
- `plan` takes the medians. Its memory still rests on a peak of 7.1 GB. By these runs' 7.3, a node with 1 TB of flash needs 8.1.
- Not run: the old programs warm, 16 cores, `--first-copy` and `--nodes 3`.

## The last set for 0.4.0

Old is `6edc5e47`, and new is `699cca6e`. The machine and commands are as above, with seeds 9341 and 9342: 10,568 MB written, and 4,458 MB held. The first copy is `$B --first-copy`, with flash of a fifteenth.
Each ran alone, old and new in turn. Every restore was exact, with no gap. The 32 CPUs waited for the host for 0.7, 0.4 and **56** s in the old turns, and 9, **39** and 0.6 s in the new ones.

| Run | Steady MB/s | First to last | Hosts wrote | Ratio | Downloads % | CPU s/GB (leader) | Peak MB | Quiet p99 ms, before / during | Uplink % | Peak lag s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fifteenth, old 1 | 87.9 | 86.9 | 199 | 5.08 | 14.44 | 49.8 (48.0) | 1312 | 1.84 / 10.42 | 48 | 84 |
| Fifteenth, old 2 | 85.8 | 83.4 | 197 | 5.13 | 15.51 | 51.8 (50.0) | 1276 | 1.81 / 9.43 | 46 | 90 |
| Fifteenth, old 3 | 81.6 | 77.9 | 186 | 5.25 | 15.18 | 56.6 (54.5) | 1292 | 3.70 / 15.21 | 42 | 98 |
| Fifteenth, new 1 | 185.5 | 130.1 | 288 | 6.13 | 1.83 | 38.5 (36.9) | 2097 | 2.19 / 11.74 | 59 | 23 |
| Fifteenth, new 2 | 178.6 | 196.8 | 284 | 6.12 | 1.67 | 34.8 (33.4) | 2399 | 2.08 / 11.74 | 90 | 24 |
| Fifteenth, new 3 | 220.0 | 212.9 | 297 | 6.95 | 1.24 | 29.9 (28.7) | 2607 | 1.59 / 8.98 | 85 | 18 |
| Warm, new 1 | 252.7 | 224.0 | 296 | 8.20 | 0.06 | 28.9 (27.1) | 7009 | 2.44 / 23.80 | 76 | 14 |
| Warm, new 2 | 284.6 | 189.9 | 297 | 8.01 | 0.05 | 28.6 (26.8) | 7011 | 2.16 / 10.22 | 66 | 16 |
| Warm, new 3 | 276.5 | 193.4 | 297 | 8.13 | 0.59 | 27.4 (25.6) | 7065 | 1.47 / 20.30 | 66 | 17 |
| First copy, old 1 | | 85.1 | | 4.25 | 11.13 | 49.9 (48.2) | 1253 | 1.98 / 10.01 | 56 | 51 |
| First copy, new 1 | | 133.2 | | 4.48 | 1.88 | 39.8 (38.5) | 2378 | 1.77 / 12.84 | 83 | 32 |
| First copy, new 2 | | 131.3 | | 4.48 | 2.49 | 44.5 (43.0) | 2272 | 2.54 / 16.80 | 82 | 33 |
| First copy, new 3 | | 127.4 | | 4.36 | 2.10 | 45.4 (43.9) | 1974 | 2.39 / 13.50 | 82 | 34 |

| Target | |
| --- | --- |
| 275 MB/s warm, steady for minutes | **Missed.** Two runs of three reach it, but hosts wrote for only 36 s, and those two were the slowest from first to last |
| 6.5 to 1 with a fifteenth | **Missed** in two runs of three |
| Downloads of at most 5%; 7.6 to 1 warm; 8 GB | Met in every run |
| 24 CPU s/GB | **Missed** in every run |
| A first copy at 250 MB/s, or a full uplink | **Missed.** The uplink's share includes the start and the end of a copy of 34 s |
| A quiet group's p99 within 2 ms | **Missed** in every run, as by the old programs |

- With a fifteenth the medians are 185 MB/s and 6.13, where the last set had 213 and 6.47. Packs have longer checksums since, and the capture differs. But the calmest turn gave the best ratio of either set, so these runs cannot show a cost of the checksums.
- **New 1 took 81 s from first to last, and the others 50 and 54**, though its lag never passed 23 s. The gauge skips samples in which `status` knows no lag, so it may have known none for about 25 s. No logs were kept, and the cause is not known.
- `plan` still takes the last set's medians, and 57 MB/s for a first copy.
- Not run: the old programs warm, their first copy more than once, 16 cores and `--nodes 3`.

## The set for 0.6.0

Old is `7a430f0c`, which is 0.5.0, and new is `b847d49c`. It has [the codec for text](text-codec.md), [reading back](reading-back.md), and [longer turns](small-caches.md). The machine and commands are as above, with seeds 7411 and 7412, which no tuning saw: 10,478 MB written.
Both ran the new benchmark, each alone, in turn. Every restore was exact, with no gap. The 32 CPUs waited for the host for 58, 0.4 and 3 s in the old turns, of about 110 s each, and for **966**, 82 and 77 s in the new ones, of about 400.

**The steady and the sustained rates of this set are lost.** The filter that shortened the output cut off their first digits. So it has only the rate from first to last, which includes the start and the last batch's wait, and is lower than both.

| Run | First to last, MB/s | Hosts wrote | Ratio | Uplink % | Leader's CPU s/GB | Downloads % | Peak MB | Peak lag s | Quiet p99 ms, before / during | Restoring and comparing, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fifteenth, 12 cores, old 1 | 192 | 294 | 5.82 | 92 | 41.3 | 1.8 | 2454 | 26 | 2.3 / 23 | 22.5 |
| Old 2 | 188 | 298 | 5.84 | 90 | 41.7 | 2.2 | 2650 | 26 | 2.2 / 27 | 20.1 |
| Old 3 | 192 | 294 | 6.12 | 87 | 42.3 | 1.8 | 2430 | 23 | 3.9 / 13 | 25.0 |
| New 1 (noisy) | 111 | 227 | 5.17 | 60 | 49.3 | 1.1 | 2347 | 53 | 4.0 / 151 | 27.9 |
| New 2 | 158 | 294 | 6.50 | 68 | 44.0 | 2.1 | 2664 | 24 | 2.8 / 23 | 27.0 |
| New 3 | 188 | 281 | 6.31 | 83 | 44.0 | 1.8 | 2767 | 24 | 3.3 / 21 | 23.1 |
| Fifteenth, 8 cores, new 1 (noisy) | 129 | 240 | 6.34 | 57 | 46.0 | 0.3 | 2260 | 46 | 3.2 / 29 | 16.1 |
| New 2 | 171 | 271 | 7.08 | 67 | 38.3 | 0.4 | 2165 | 27 | 2.3 / 15 | 14.7 |
| New 3 | 168 | 278 | 6.78 | 69 | 38.7 | 0.6 | 2160 | 28 | 2.6 / 14 | 16.9 |
| `--cores 12 --warm --images 0 --rate 360`, new 1 (noisy) | 248 | 353 | 9.49 | 73 | 35.1 | 0.7 | 8059 | 15 | 2.6 / 90 | 28.9 |
| `--cores 12 --first-copy`, 4,276 MB, new 1 (noisy) | 131 | | 4.82 | 76 | 44.2 | 1.3 | 2606 | 31 | 2.9 / 17 | 13.7 |
| `--cores 12 --rate 50`, seed 7412 alone, new 2 | 42 | 50 | 7.61 | 16 | 59.3 | 3.9 | 1030 | 17 | 4.0 / 8 | 10.4 |
| `--nodes 3 --cores 4 --rate 91 --uplink 12`, for each survivor, new 3 | 64 | 90 | 6.37 | 85 | | 2.7 | 951 | 25.5, and 25.4 as planned | 3.4 / 13 | 14.9 |

| Target | |
| --- | --- |
| 273 MB/s at 7.5, on 12 cores | **Missed.** A full link would carry 234 at the best of these ratios |
| 245 at 6.9, on 8 | **Missed.** One run has the ratio, but its CPU seconds allow 209 |
| 320 at 9, warm | The ratio is met, once. The rate is not shown |
| 9 to 1 at 50 MB/s | **Missed** |
| A first copy at 175 | **Missed.** A full link would carry 174 |
| Restores within 1.25 of the old time | Met by the medians, at 1.20. That includes making and comparing the images, which hides some of the difference |
| 12 GB | Met |
| Three nodes, one killed, no gap, within 15% of the planned lag | Met once, but for 58 s and not two minutes |

**On 12 cores the new programs reduce further, and were no faster from first to last.** Twice they were slower, once with a noisy host. The link was idle for longer. The cause is not known, and these are the suspects:

- The last partial batch waits until it is 15 s old. A node that ends with less lag meets that wait, and one with more does not. It would cost no real burst anything.
- Sorting begins when a second of packs waits for the link, and may leave too little. On 8 cores the CPU seconds were over four fifths of all that there were.
- Batches now wait up to 3 s for longer turns. That delays the start, and may add to the end.

**Twelve cores gave a lower ratio than eight, in all three turns**, with three to five times the downloads. So more cores do not yet buy a better ratio. A node of 12 has one more batch under way, and more lanes in each. We have not counted what that loses.
On another capture the reducer alone gives 6.83 at zstd 4, without the codec. So a running node probably loses something that it does not.

The roofline has not moved: with flash of a fifteenth the link binds, at 36 MB/s times the ratio. [Small caches](small-caches.md) has what the matching could still gain, and the designs that were tried for it.

`plan` keeps its figures, 185 MB/s at 6.1 for 8 cores. These runs are above that ratio. They neither show nor refute that rate, which is a steady one. By it the estate of 3 GB/s does not stay under a minute of lag, with any number of cores, since 400 MB/s of uplink needs 7.2 to 1 for that.

## The same programs on a calm host

`b847d49c` again, with a switch for each suspect, on a fresh machine and fresh captures of the same seeds. The 32 CPUs waited for the host for under a second in each turn. **0.5.0 was not run beside these**, and a capture's timing changes its bytes, so they do not compare with the last table.

The command is `$B --calm 2 --cores N`. The runs without a switch were restored exactly, with no gap, in 22 to 26 s, and in 14 on 8 cores. The others were not restored.

| Run | Sustained MB/s | Steady | First to last | Ratio | Leader's CPU s/GB | Downloads % | Peak lag s | Quiet p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **12 cores** | 247 | 259 | 213 | 7.16 | 38.7 | 1.8 | 18 | 15 |
| Again | 240 | 201 | 209 | 7.05 | 38.9 | 1.9 | 21 | 64 |
| Again | 234 | 227 | 191 | 6.76 | 41.5 | 1.9 | 21 | 45 |
| No sorting | 243 | 233 | 203 | 6.80 | 34.9 | 1.5 | 23 | 104 |
| Sorting leaves 2 s of packs for the link, not 1 | 258 | 230 | 218 | 7.16 | 36.7 | 1.7 | 18 | 15 |
| No wait for longer turns | 251 | 251 | 203 | 7.10 | 39.6 | 1.9 | 19 | 13 |
| No borrowing of its own frames | 252 | 247 | 209 | 7.12 | 39.3 | 0.5 | 18 | 13 |
| Again | 251 | 218 | 168 | 7.10 | 40.2 | 0.9 | 18 | 11 |
| Five batches under way, not six | 236 | 213 | 205 | 6.95 | 39.2 | 1.7 | 19 | 11 |
| **8 cores** | 201 | 202 | 191 | 7.56 | 32.3 | 0.4 | 21 | 10 |

The goals are still **missed**: 273 at 7.5 on 12 cores, and the rate of 245 on 8. Three equal runs differ by 5%, so a single run shows only what is larger than that.

- **The low rates from first to last can be the last batch's wait.** In the run that gave 168, the link was full as in the others, then idle for 12 s, and then carried a few MB. That would explain the 158 above too.
- **A reserve of 2 s is the one lead.** It was the only run whose link was full from the sixth second to the end. In all others it fell to between 21 and 29 MB/s for a while in the first 18 s. That happened without sorting too, so one run does not prove it.
- **The wait for longer turns shows no gain in a node**, and no loss. It stays on the strength of the reducer's 2%.
- Borrowing and the sixth batch are not why 12 cores reduce less than 8. Borrowing gains nothing here for its downloads.
- **Eight cores reduce further, at a lower rate, with the link a quarter idle.** Their cores are the limit, so they sort little. That leaves what a full link or a higher rate does to the caches, as [once before](ratio-at-speed.md). It is worth about 0.7 of the ratio beside the run without sorting, which with sorting would carry the burst. The next step is to count the slices that are not cut in a running node.

The run on 8 cores bears out what `plan` assumes, 185 MB/s at 6.1, with room to spare. It is one run, so the figures stay.
