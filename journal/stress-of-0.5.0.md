# A stress test of 0.5.0

A model tester made these runs. Findings 3 to 5 have been fixed since.


No saved write was lost, and no image differed from the moment that it named. All four runs of the recorded check **failed** on other things.
The machine's load was 50 to 850, so trust counts and ratios more than times.

## Findings

1. **The mirror's proof grows faster than the bucket.** Once a pack is hollowed, `read_back()` in `src/node/mirror/copier.cc` rereads the pieces that may lean on it, with 64 MiB and no scratch file. Scattered deltas then fetch their bases again and again. It publishes nothing meanwhile, logs nothing, and starts over at a restart. Buckets of 12, 43, 48 and 168 MB moved 3, 15, 16 and 52 times their size; with nothing hollowed, twice. Case: `mirror-proof-downloads-a-frame-for-each-page.py`.
2. **Collection does not keep up with 200 groups that have tiers.** One node takes every last look, four at a time (`kLooksAtOnce`), and sweeps only after the last. Once history expired, each collection took longer than the last. `collector-bench` turns the looks off, so the manual's projected 13 minutes leave them out.
3. **A fill of a sparse volume can take 16 times its room, and then never ends.** The first copy drops zeros only in units of 64 KiB (`kZeroUnit`), and a fill writes the rest. With four times the data's room, 15 of 20 reads failed. `restore --to` refuses that room too, though its image would fit. Case: `fill-of-a-sparse-volume-fills-the-file-system.py`.
4. **`unexplained-gaps` has a trigger.** Kill every copy of a log, and bypass its host before that speaks to the recovered log. The gap then begins at the nodes' stop. Case: `bypass-gap-reaches-back-to-the-nodes-stop.py`.
5. **Under overload a thaw may never start.** By reading, `run_in_shell()` first searches `/proc` twice, within the hook's timeout, here 4 s. It then blames "an earlier command". Groups stayed frozen for up to 86 s. There is no case.

Each case showed at least twice, and its control passed.

## The recorded check

Each run had 420 s of faults. D repeats A's choices with the final checker, and does not replace it.

Run | Faults | Acknowledged writes | Images judged | Reports
|---|---|---|---|---|
A | 18 | 45,867 | 299 | 14
B | 25 | 40,019 | 320 | 13
C | 38 | 109,283 | 736 | 35
D | 35 | 95,334 | 767 | 12

Report | A, B, C, D | Traced to
|---|---|---|
`mirror --once` took over 200 s | 1, 1, 1, 1 | Product, finding 1. Alone, mirroring A's 264 MB moved over 12 GB in 130 s
The mirror lacks a group | 8, 7, 0, 0 | The same
The mirror's `latest` is old | 0, 0, 7, 9 | The same. All 16 are right for the time that they name
Never thawed | 4, 3, 0, 0 | Product, finding 5
A gap began before its bypass | 0, 0, 1, 1 | Product, finding 4
`gc` took over 200 s | 0, 1, 0, 0 | Product: `gc-takes-minutes-under-faults`
`restore --all` took over 200 s | 1, 0, 0, 0 | Probably overload and a store outage. It was advancing
`latest` dated under 2 s before `shipped_until` | 0, 1, 1, 0 | Checker: a silent host's new dating. Mended
Acknowledged without two nodes | 0, 0, 23, 0 | Checker: all were in a bypass, inside its gap
Lag too low | 0, 0, 1, 0 | Checker: those were bypassed writes. But the lag was 0 while the newest exact moment was 35 s old
A bookmark was refused | 0, 0, 0, 1 | Checker: it was made in a bypass
`node-slow` remained | 0, 0, 1, 0 | Overload: that node was short of CPU

## Collection under steady writes

Twelve nodes, the lab's default store, 30 KB/s for each group, and `--keep-all 60s`. The tiers are `30s:3m` and `2m:8m`. Late in each run, nodes were killed 45 s apart.

Groups | 20 | 200 | 200 | 200, no tiers
|---|---|---|---|---|
Minutes; kills | 17; 10 | 20; 10 | 9; 5 | 6; 1
Collections, s | 5 to 47 | 86, 143, 229, 291, 349 | 60, 137, 251 | 12 to 22
Oldest unthinned history, s | 147 | 558 | 367 | 87
`gc` under writes, s | 61 | **Over 300** | Not run | 65
Late requests a second: store; etcd | 170; 180 | 860; 330 | 950; 350 | 800; 380
Largest node; etcd's database, MB | 135; 1 | 210; 13 | 214; 13 | 196; 11
Exact restores | 40 | 60 | 60 | 59, and one rightly expired

Every `check --read-data` passed. The runs were too short to show whether the store levels off.

## A sparse volume

Its extents are 4 KiB, in a file in memory. Every restored and filled extent was right.

Extents; size | 10,000; 20 GB | 100,000; 200 GB | 1,000,000; 2 TB
|---|---|---|---|
Data, GB | 0.04 | 0.4 | 4.1
First copy, s | 12 | 56 | 953
It read; it journalled, GB | 2.3; 0.6 | 23; 6.4 | 232; 64
Its store requests | 351 | 1,657 | 19,426
Start after a stop or kill, s | 0.1 | 0.2 | 0.2
Restore: s; GB of memory | 1.5; 0.5 | 4; 1.1 | 39; 1.9
`verify`; `--from` check; `--onto`, s | 2; 3; 2 | 13; 9; 8 | 109; 130; 102
Fill: s; GB taken | 7; 0.6 | 54; 6.4 | Not run

Bytes grow linearly. The splitter stayed near 50 MB.

## Packs and bookmarks

| | Small | Ten times |
|---|---|---|
Thinning over 100 packs: s; the `gc`'s store requests | 11; 886 | 24; 5,556
Making 400 bookmarks: MB read from etcd | 8 | 725: quadratic

Volumes were not scaled apart from groups.

## What breaks first at full size

This is arithmetic, worst first.

Part | Estimate
|---|---|
Mirror | Finding 1 begins with a few hundred MB of database
Thinning | `varve plan` assumes about 1,200 packs verified a second. One look managed 69, so four manage 280, however many nodes there are. An hour's thinning then takes over four hours. Past 100,000 packs, groups also repeat each other's work
Index | It keeps deleted packs' hooks: 0.5 GB a node at first, and 50 to 100 MB more a day. It reaches 4 GiB in five to eleven weeks, and then drops the first copy's hooks. `plan`'s 7.9 GB for a node of 8 has no term for it
Scrub | Each collection hands out at most 50,000 packs. So 12 million need one every three hours. At 120 nodes a pass takes 100 days even with hourly ones
Ledger | One node holds the table: 0.3 to 0.6 GB, and ten times that at 120 nodes
etcd, timelines' memory, weekly comparison | I found no limit. etcd comes to about 130 MB

## A node killed in a burst

Six nodes and 24 groups took a burst of 35 s, at about twice what the uplink drains. The busiest node was killed. No write failed, and no gap opened.

MB/s | Kill | Machine's load | Longest wait, s | Exact restores of 48
|---|---|---|---|---|
60 | No | 270 | 0.19 | 48
60 | Yes | 850 | **3.2** | 46
60 | Yes | 95 | 0.42 | 47
150 | Yes | 55 | 0.51 | 46

The other restores named a time 0.1 s after the kill, and were refused as unconfirmed.
