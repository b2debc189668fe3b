# Noticing trouble

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

## On the console, and in Prometheus

`-m bench.attention`: three nodes and 200 groups, with 21 splitters and 2 MB/s of writes. Chromium has the overview open in a window
of 1366 by 768. A cause counts as shown once its whole entry, with the remedy, is in view without scrolling. Prometheus scrapes two nodes
every 10 s, with the packaged rules. Times are in seconds, of two runs. The build had assertions, and the machine had three to five times as many busy threads as cores.

| Trouble | On the first screen | Goal | Its alert fires | Off the screen, once mended |
| --- | --- | --- | --- | --- |
| A splitter is stopped | 2.6, 2.2 | 15 | 7, 6 | 2.4, 2.3 |
| A splitter is killed | 7.1, 7.4 | 15 | 9, 9 | 2.2, 2.5 |
| A gap: the splitter of a `gap` group is frozen | 5.3, 5.7 | 15 | 9, 9 | 2.6, 1.3 |
| A node is killed | 2.5, 2.8 | 15 | 69, 69 | 1.9, 2.1 |
| The store fails every request | 8.9, 8.3 | 15 | 10, 9 | 1.7, 1.6 |
| A volume of 8 MiB is encrypted at 1 MB/s | 2.4, 2.2 | 60 | 9, 7 | 1.9, 1.5 |
| All of etcd is killed | 2.4, 1.2 | 15 | 69, 69 | 7.4, 7.0 |

The rules for a node and for etcd wait a minute. Each alert ended at the next scrape after its mending. Without etcd, the overview and a group's page
stay up to date. When the page's own node is frozen or killed, it keeps its figures, and says how old they are within 7.1 and 1.6 s.

## Suspected encryption on real streams

`-m bench.streams.alarm FOLDER` replays 0.7 to 0.9 GB of each [capture](../../bench/streams/README.md) at 50 MB/s, and then overwrites the volume with
random bytes at 20 MB/s. The alert comes once the attack has written [the threshold](../../docs/recover.md#suspected-encryption), so a slower one takes longer:
on a volume of 5 GiB or more, an attack under 4.5 MB/s **misses** the goal of a minute.

| Stream | Volume | False alerts | The alert, after | Its last clean moment |
| --- | --- | --- | --- | --- |
| Logs that are rotated and gzipped | 4 GiB | 0 | 11.0 s | 0.3 s before the stream's end |
| RocksDB with zstd | 4 GiB | 0 | 10.8 s | 0.5 s before the stream's end |
| RocksDB with Snappy, LevelDB, Redis | 4 GiB | 0 | 10.8 to 10.9 s | Exactly the stream's end |
| PostgreSQL | 2 GiB | 0 | 5.6 s | Exactly the stream's end |
| PostgreSQL's writes with random content, as under LUKS | 2 GiB | 0 | Not attacked | |
