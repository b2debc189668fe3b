# The baseline

The tag `baseline` is commit `e98ec01ff71ad6a8a627b2b1de423f872690b745`: the first at which the main job ran end to end
within its memory. Later work is measured against it.

`/usr/bin/python3 -m bench.sustained`, one run, on an otherwise idle machine with 32 AMD EPYC cores and one disk for
everything. Three nodes, four splitters, six groups of two 256 MiB volumes; 200 MB/s of new data for five minutes, in an
open loop, with sizes from 4 to 192 KiB; the store's default latency and faults.

| | Measured | Target |
| --- | --- | --- |
| Host writes | 200.06 MB/s | 200 |
| Host bytes per uploaded byte | 3.96 | the data compresses about 4:1 |
| Highest lag | 5.7 s | 60 |
| Peak memory of a node | 1,565 MB | 2,000 |
| Peak memory of a splitter | 31 MB | 128 |
| Writes up to 64 KiB, p50 and p99 | 2.9 ms, **45.9 ms** | p99 of 5 ms: missed |
| Longest wait of a write | 234 ms | |
| CPU | 29.2 s/GB: nodes 21.4, splitters 6.5, etcd 1.2 | |
| Exact restore through the cluster; from the store alone | 77 MB/s; 75 MB/s | |

The restored volumes had been overwritten about 20 times at random, so a restore fetches much more than it keeps.

## What the first run found

The same benchmark at `a0b71ee`, on a machine that was also compiling, held the rate and the ratio, but:

- Each node grew to 4.2 GB and stayed there when idle. Linking jemalloc was the whole fix.
- The balancer moved one group seven times in three minutes of steady load, and went on moving groups after the load
  had stopped. See [placement.md](placement.md).
- The lag was reported as unknown once. We took that for the benchmark's fault: it asked before a group's first commit,
  when unknown is the true answer. It now starts from a shipped state, and has not seen it again.
