# The burst's roofline

Models made these trials with 0.5.0. None of their code is in the product. Packs have been [read back](reading-back.md) since.


- **Today a node of 8 cores sustains 226 to 235 MB/s at 6.4 to 6.7 cold**, and 233 to 249 at 8.1 warm. The burst needs 273 at 7.5.
- **No safety net was added.** Shipping decodes no pack, and `src/node/reduce` is unchanged since 0.4.0's runs.
- **Cold, the uplink binds, and 70% of it is new text.** More cores give nothing without a stronger codec.
- **Warm, the cores bind.** One function wastes 2 s/GB.

## Method

The mix has 9,590 MB of writes in eight groups (seeds 5101 and 5102). The machine's load was 90 to 410, and identical work varied by a quarter in CPU time. Ratios vary by up to 4%.

I had ten cores. So `bench.burst`'s leader got 7 and 31.5 MB/s, and **rates are scaled to 36 MB/s**. "Ten cores" is 7 with 25.2 MB/s. Labs were in memory, and followers had no disk cache. *Sustained* is the uplink's rate in mid-run times the whole run's ratio. *Steady* is the benchmark's figure, which lumps of commits distort. CPU is the leader's; following adds 1.2 to 1.9 s/GB.

## All node runs

*Cheap* is hex, zstd 1.5.7, huge pages, offering the core every 2 ms, and `packs_of`.

|Run|Sustained MB/s|Steady|First to last|Ratio|CPU s/GB|Uplink %|
|---|---|---|---|---|---|---|
|**Cold**|226, 235|236, 232|200, 210|6.43, 6.52|32, 29|98, 100|
|Unscaled; hosts sent only 220|227|214|198|6.70|32|94|
|Hex|250|230|221|6.97|29|100|
|Sorting|237|247|169|6.66|30|99|
|zstd 1.5.7|240|219|173|6.70|29|100|
|Huge pages|233|201|211|6.51|29|100|
|No giving way|233|220|208|6.47|29|100|
|Cheap|251|244|217|6.97|26|100|
|Cheap, sorting|257, 254|298, 251|203, 203|7.32, 7.17|26, 27|97, 98|
|That, by the 2 s dial|243|247|219|7.53|29|90|
|**Cold, ten cores**|237|213|217|6.57|32|100|
|Cheap, sorting|**280, 286**|283, 287|251, 260|7.78, 7.94|27, 29|100, 100|
|Cheap, full sort|273|281|243|7.58|31|100|
|**Cold, 6 GiB of flash**|212|208|174|7.20|33|82|
|More slices may wait|200|216|152|7.19|35|77|
|**Warm**|233, 249|241, 264|208, 227|8.07, 8.13|31, 27|80, 85|
|`packs_of`|**288**|242|252|8.16|24|98|
|Cheap|288|257|254|8.46|23|94|
|Cheap, sorting|297|301|267|8.99|23|92|
|**First copy**|141||127|4.59|43|86|
|No gzip unfolding|158||136|4.44|28|99|
|Cheap, sorting|187||160|5.19|31|100|

Eight-core runs were offered about 295 MB/s. Two runs were restored exactly: cold *cheap*, and the first with ten cores and sorting.

## What binds

A cold node fills its uplink within 4 s, with 91% of its cores busy. Recall, the serial stage, would allow about 350 MB/s. The end takes 3 s, or 11 if the last partial batch waits out its 15 s. That only distorts "first to last".

|CPU s/GB, by `perf`|Cold|Warm|First copy|Cold floor, estimated|
|---|---|---|---|---|
|zstd, for frames and slices|10.9|5.1|17.4|6|
|Unfolding|5.9|6.0|9.3|5|
|Scanning, matching|3.4|4.3|3.8|2.5|
|Cutting and recalling slices|2.0|1.8|1.1|1.5|
|`CacheView::packs_of`|0.2|2.3||0|
|Other jobs|1.5|1.4|1.2|0.5|
|Kernel: scheduling|3.2|3.2|3.6|1|
|Kernel: memory|1.5|2.4|2.2|0.5|
|Loop, sockets, files|3.8|4.7|4.2|3|
|**All**|32.4|31.2|42.8|20|

273 MB/s on 8 cores allows about 25, beside following.

|Uploaded MB: cold, warm|Literals of plain writes|Of unfolded text|Copy steps|
|---|---|---|---|
|Logs|512, 492|34, 4|0, 0|
|Redis|315, 315|116, 37|13, 17|
|LevelDB|172, 172|100, 49|19, 21|
|PostgreSQL|118, 45||6, 11|

Block sums add 17 MB, timelines and catalogues 3.8, directories 0.6, the index's hooks 0.1, and the quiet group 10. The totals are 1,437 and 1,194.

**The ratio's roofline is 8.8** with perfect matching and today's zstd, and 11.8 with the best codec below. Ample flash mends under half of the cold loss. The rest probably comes from small memory and batches.

## Each change by itself

|Codec, on 52 MB of literals|Size|ns a byte: in, out|
|---|---|---|
|zstd 4|0.259|6, 1|
|zstd 6|0.242|13, 1|
|zstd 6, the last frame as dictionary|0.239|29|
|Hex, zstd 4|0.242|6, 1|
|Today's sorted text|0.192|70, 27|
|That with libsais; same format|0.192|31, 27|
|Hex, libbsc's sort by four bytes: *sorting*|0.192|11, 33|
|Hex, libbsc's *full sort*|0.185|19, 14|

|`reducer-bench`, cold, zstd 4|Ratio|CPU s/GB|
|---|---|---|
|Today; warm|6.14, 6.26; 8.01|23.8, 23.9; 18.2|
|Hex|6.52|23.6|
|zstd 1.5.7|6.22|22.5|
|Sorting all text; full sort|7.67; 7.72|29.7; 34.7|
|Recalling by clues; three times the budget|6.07; 6.11|Noise|
|Ample flash; more slices may wait|6.68; 7.34|27.8; 24.4|
|Opening each frame|6.16|24.8|
|Side by side on one seed: today|6.03|20.3|
|zstd 1.5.7|6.04|19.4|
|PGO and AVX2 in hot files|6.10|19.9|
|Slices by ISA-L; by LZ4|6.06; 5.72|20.4; 17.8|

**Build these, in this order:**

1. **`packs_of`** searches a set for every name of every slice, in one job for each batch. A small filter takes it from 2.0 to 0.5 s/GB warm. The rest of that run's gain is unexplained.
2. **Hex** packs runs of 12 or more hexadecimal digits into their own column. It gains 4 to 7% for no CPU, and needs a new codec number. The mix's rows have random ids; data without them gains nothing.
3. By the profiles, **zstd 1.5.7** saves 1 to 2 s/GB, mostly on slices. **Huge pages** (jemalloc's `thp:always`, with 5 s of decay) save 0.6. **Offers every 2 ms** save 0.9 within *cheap*, and no giving way 1.8. The quiet group's p99 was too noisy to judge those two.
4. **Sorting** only together with more cores. Decide for each frame, by whether 1.3 s of packs wait for the uplink. The 2 s dial swings, and idles the link. Today's sorting waits for 30 s of lag, and never began.

**Sorting slows restores.** With 61% of the literals sorted, restoring and comparing all volumes took 213 s instead of 25. Each Redis volume of 0.4 GB took over 370 CPU seconds, so frames must be opened many times. Mend that first. The full sort decodes twice as fast.

**The planned safety net.** Opening each frame costs about 1 s/GB with zstd. With sorted frames it would add 7 to 15, by arithmetic. Reading every write back through `PackReader` cost 26 s/GB, which would halve the node's speed.

**These gave nothing:** ISA-L, libdeflate (6.6 ns a byte of slices, against zstd's 3.9), dictionaries, PGO, and recall's order or budget. Letting more slices wait helped only the reducer alone. LZ4 trades 5% of the ratio for 2.5 s/GB.

**Not built:** the splitter's old block, since even warm caches save PostgreSQL only 5% of all uploads. Steps are under 5%, and already have columns. Scanning already chooses AVX-512. No follower is idle in the real burst.

## The first copy

Data at rest has no older versions, so it reduces 4.6 times, and **the uplink allows 165 MB/s**. 250 would need 6.9. It also has 1.7 times the literals, mostly at zstd 6, so the cores allow only about 170. Unfolding gzip costs up to 15 s/GB there, and saves 3%. Skip it in a first copy, unless its text will be sorted.

## Stored bytes: 1.3 times the need

This is reasoned, not measured. The last attempt stored 1.8 to 2.3 by choice: at the default price of downloads, a pack is rewritten only when a fifth is live. By `journal/upkeep.md`, 1.3 needs rewriting at a half. Placing by lifetime and generations hardly helped.

So rewrite at a half, **without crossing the link**. The upkeep node already gave 1.32. Otherwise read from the nodes' upload caches, and upload 1.4 to 1.65 times outside the burst. Those caches must outlast `--keep-all`: about 1.6 TB a node.

Databases stay near 2 even then, since retained deltas hold dead bases. At thinning, store each retained version against the previous retained one, in *new* packs with a new timeline layer, so that no pack gains a base. The earlier model gave 1.0.

## A cold page: 0.5 MB

The last attempt cut only literals into strips, so each base still cost all its frame's steps. I imitated strips that hold their own steps with small frames (`reducer-bench --cold`). Cells have pgstock, then pgtext.

|Frames|MB for a written page|Without packs' tails|More uploads|
|---|---|---|---|
|Today|2.9, 7.3|2.6, 7.0||
|64 KiB|0.71, 1.33|0.44, 1.00|3%, 8%|
|16 KiB|0.49, 0.83|0.20, 0.46|11%, 22%|
|Today's, three sources a page|1.6, 5.4||58%, 117%|
|About 64 KiB, three sources|0.57, 0.63||89%, 215%|

So use such strips of 16 KiB for pages only, and read 4 KiB of each directory instead of a tail of 32. That gives about 0.25 and 0.5 MB, for 1 to 2% of the mix's uplink. Do not limit sources.

## Not measured

A quiet machine, real flash, a burst of over a minute, several nodes, hundreds of volumes, MariaDB, and 0.4.0 on this capture. No test suite ran on the patches.
