# From 12 nodes to 120

## The problem

The first run at 120 nodes overloaded etcd, and nobody had counted its requests. The estate's write p99 was eight times
its goal, with no known cause. `bench.estate` now reports etcd's requests, and can kill a node.

## etcd's load

Each commit of a group takes about seven requests, and a faster node fills its batches sooner, so requests grew with the
writes until every group committed back to back. On top of that each node read two keys for each of its copies every five
seconds, in case it had missed a trim.

| Option | |
| --- | --- |
| One transaction for all of a node's groups | Not built: one group's conflict would fail the others, and the store's requests would stay |
| **A least time between a group's commits**, so that the cluster makes about 60 a second | Built. It needs no agreement: a node takes its own busy groups times the number of nodes |
| **Read etcd only for copies that may be untidy** | Built |

The pause gives way to anyone who waits, to memory, and to a small journal. Six nodes and 200 groups on one machine, one run each:

| Requests a second | 20 MB/s | 150 MB/s |
| --- | --- | --- |
| Before | 327 | 505 |
| After | 192 | 346 |

That run still grows, since it is under the pace. On twelve machines, four times the writes gave 5 to 14% more requests, and 120
nodes made 759 a second at most. The price is lag: 11 s at 600 MB/s, where an earlier run had 5.6 s. We did not separate
that from other changes made in between.

## Idle splitters

With 400 splitters on 8 cores at only 20 MB/s, the machine made 100,000 context switches a second. Each volume had four
timers of 100 ms, each at its own phase. They now fall together (`base/beat.h`). The product's loops went from 31% of the
machine to 22%, and p99 from 40 ms to 16, in one run each. Slack for all timers would have been less code, but would have
made every timeout later too, and the simulator would not have seen it.

We expected that to cure the estate's p99. It did not: 35 to 59 ms, against 29 to 44 before. So we measured the floor, with
two bare TCP exchanges between the same machines under the same load. Their p99 was 18 to 20 ms, and a bare synced write's 1 to
7 ms. No design meets 5 ms there. The rest of ours is not explained; 34 splitters share each host machine's four cores
with the load generator and the tunnel.

## A storm of handshakes

120 nodes and 240 splitters on one 8-core machine use two thirds of it when nearly idle. Killing a node there stopped
writes for 41 s, and in a second run for 83 s, with 42% of all samples in libcrypto. A call that times out retires its
connection, so that a healed partition is noticed at once. On a machine that is short of CPU, each timeout then
began another handshake, and abandoned the last.

A connection whose TCP handshake succeeded is now given five seconds. The same run then stalled for 31 s, so that machine is
still too small, and the gain is not proved. On separate machines there was no storm, and the longest wait was 0.45 s.

## Still open

- Nodes pick peers at random for clocks and balancing and keep the connections, so in time each has one to every other.
  The calls do not grow with the cluster, but the idle connections do.
- Past saturation, slow copies are handed over although no other node has room: 190 epoch changes in 20 s at 120 nodes.
