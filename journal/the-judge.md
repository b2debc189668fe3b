# Judging a restore from outside

## The problem

A restore is right if it is a prefix of the group's log. A judge outside the product cannot see the log. It sees only when
each write was sent and answered, and many writes are in flight at any point: they overlap, and some never get an answer
because their splitter died. So there is no one expected image to compare with.

## The options

These were reasoned about; only the last was built.

| Option | Why not |
| --- | --- |
| Pause the hosts, snapshot the primaries, compare | It tests only moments with nothing in flight, which are the easy ones, and cannot judge a moment inside a failover. |
| Stamp each block with a sequence number | It forces aligned writes of whole blocks, and says nothing of zeroes, trims or one-byte writes. |
| Ask the product for its order, and replay that | A product that lost a write would give an order that lacks it. |
| Search over all orders, as linearizability checkers do | Exponential in the writes in flight, and a stall leaves hundreds in flight. |
| **Deduce from the bytes** | Chosen. |

The volume is cut into extents, each with the few writes that could be its last. Where just one of them matches the bytes,
that write is proved present. That proves present all writes acknowledged before it was sent, on every volume, which rules
out more matches; this repeats until nothing is learnt. The orders seen between overlapping writes must then have no cycle.

It never condemns a right image, since it draws conclusions only from bytes that nothing else explains. The price is that
it can pass a wrong one whose bytes are ambiguous, such as one of two overlapping zeroings.

## The data

A benchmark's "4:1" must not move when compression effort does, or a change of effort would pass for a change of uplink.
Each 64-byte row has some random bytes, and the rest is one of 16 stock rows. With 13 random bytes, zstd on 1 MiB blocks
gave 4.29, 4.28 and 4.29 at levels 1, 3 and 9. With 14, the running cluster gives 3.96. Four threads of the load send
4.2 GB/s to nbdkit's null plugin, so the hosts are not the limit.

## Partitions

The first plan was a network namespace and an address for each process, which the lab would have had to know about. A
proxy would have needed the nodes to advertise other addresses than their own. In the end the whole lab runs on the loopback
of one private namespace, each process under its own group id, and nftables stamps that id on each connection. Any direction
between any two processes can then be cut, and neither the product nor the lab knows.

## What we got wrong

Limits on a write's wait mean nothing on a shared machine. At a load average of 60 to 100, a run of 60 faults broke them
for faults that do not touch the write path at all: 5.1 s for "kill store", 4.8 s for "pause etcd member". A run of 32
faults a few minutes earlier had at most 1.2 s for any single fault. Every restore of both was right. So CI requires that
writes go on while a fault lasts, which needs no stopwatch, and the limits in seconds are judged on idle machines.

The first long runs gave each node a 256 MiB journal, which looked ample for 6 MB/s. One of four stalled for good while
the store was paused, and the other three had writes that waited 1.3 to 3 s, some with no fault at all. Our explanation,
reasoned and not measured, is that every sync is padded to 4 KiB, so 3,500 small writes a second fill a journal three times as
fast as their payload, and the hosts were rightly slowed. With 1 GiB, and the same limits, rate and seeds, those waits were gone.

At first no fault destroyed more than the copies cover. So the check missed a wrong restore that a review found by hand: both
copies of a log came back with old disks while the splitter was killed too. Such faults are now dealt like any other. Each
first waits until all is shipped, so a gap that starts before the fault is still a failure.

## What a passing run did not show

A second reading of the check against the promises found that it could pass with whole features broken. History was kept for
72 hours, so collection removed only orphans. Each write had new bytes, so no delta or duplicate was stored. The nodes' caches
were never read, since a restore does not use them. Nothing counted failovers.

Teaching the load to edit pages would have made each write's bytes depend on the order of earlier ones, which is what the
judge has to deduce. So a separate host edits with one write in flight. Its volume then has one known series of states, and a
sum of page hashes names each for the price of the pages written. Its group keeps every write for 30 s, so it also tests collection.

One false alarm was ours. With 64 MiB journals, the run demanded that writes go on while the store was dead and the journals
93% full. In that mode hosts may now wait until a fault is undone.

The wider check found two bugs. `serve` gave an I/O error on a retained moment: a node's
cache still offered the first version of a pack that had been hollowed. And one `varve check` missed a damaged pack when a
timeline object was damaged too. Our first guess at the former was a race between a pin and a sweep; the store's listing
showed at once that the data was there.

A third reading added what the manual promises beyond the four: that a listed moment restores, that the points which a refusal
names are exact, clean stops, a node that runs only in moments, and a lost state directory. Named points are the very edges of
gaps, which a point every 3 s hardly ever meets. None of these found a bug.

## Mistakes with hosts

The deducing judge needs every byte to come from a recorded write, so reverts and outside writes strike a host of their own, whose
editor can take what is left as its next state.

The fault "crash host" had put a host's disks back by up to a second, synced files included. Once splitters proved their primaries, it
failed with "lost writes": the splitter saw a snapshot, kept it, and opened a gap. It was right, and the fault had never been a power
cut. The old form is now one of the reverts. For a while the crash took back only the primary of an editor, which never flushes. It now takes back every primary of any
host, with the files that are seldom synced, over a stretch in which no note was saved.

For wrong clocks on one machine we tried libfaketime, under which a node hung at its start: jemalloc asks for the time while that library
is still starting. Time namespaces do not move the wall clock. So the lab preloads twenty lines of its own.

An adoption of a bucket that was still damaged made `varve gc` wait for over five minutes, behind healing that waits 30 s for each
group whose hosts are away. At first the lab put the objects back before it adopted. Healing now holds no turn, and the lab adopts the damaged bucket again.

For a short while a killed splitter of a `gap` group started without the cluster, if its boot and its known pages were unchanged. No dealt fault showed the harm, since the
cluster always answers after "crash host". We read the change, paused the nodes for 5 s in that fault, and the judge found lost writes after the first of three. See [rolling-forward.md](rolling-forward.md).

`--overload` once waited five minutes for a group's state to be `slowed`, while every journal was full. A store outage makes it `not-shipping` a few seconds in, and
which came first was a race. The lab now reads the group's write limit. A run of 30 faults may also deal no "fill journals" at all, so narrow it with `--only`.

## Clocks on separate machines

A time names a point on the cluster's clock, and the record is on the recorder's. At first the judge allowed a fixed 100 ms either
way, for every point. Then 190 restores "lost" their last writes: the servers were 98 to 135 ms ahead, and all 190 images were whole
points within that offset. The allowance was both too small for a right cluster and large enough to hide 100 ms of lost writes.

| Option | |
| --- | --- |
| A larger allowance | Hides more. |
| Ask the cluster for its time | A cluster that stamps wrongly would excuse itself. |
| Judge only bookmarks | They need no clock, but cannot name a moment inside a failover. |
| **ICMP timestamp requests** | Chosen. Each kernel answers, to a millisecond, with nothing to install. |

A time now gets the spread of the clocks that agree, and bookmarks and `latest` get nothing. With the servers' clocks set just before
a run, the spread was 7 to 8 ms. Left alone for 40 minutes they had drifted 72 ms apart. To see that so narrow a window still
bites, we judged one run's 80 restores of times again with every reading falsified:

| Readings shifted by | -30 ms | -10 ms | 0 | +10 ms | +30 ms |
| --- | --- | --- | --- | --- | --- |
| Restores judged wrong | 75 | 63 | 0 | 48 | 76 |

## Earlier runs

None of these runs lost a saved write or gave wrong bytes. [The figures](figures/failures.md) have the current ones.

| Commit | Where | Faults | Verdict |
| --- | --- | --- | --- |
| `e34a209`, `b4e1fa0` | One machine | 435, 400 | Held |
| `e34a209` | Separate machines | 102 | **Failed**: 1.07 s after a power cut of a server that ran etcd. See [failover-time.md](failover-time.md) |
| `b4e1fa0` | Separate machines | 47 | **Failed**: the clocks, above |
| `f7eecd8` | Separate machines | 46 | Held |
| `f7eecd8` | One machine, `--overload` | 45 | Held, but writes waited up to 7.2 s with no fault on file, which that mode does not judge. A new leader waited 8 s for claims of a node's earlier life, and 64 MiB filled meanwhile |
| `66240b1` | Separate machines | 23 | **Failed**: 2.48 and 3.32 s while one server lost 30 and 20% of its packets |
| `df41d1f` | Separate machines | 37 | Held |
| `3d0fd1b` | Separate machines | 12 | Held, with the lossy node's fix: 1.58 s at worst over seven such faults |
| `7c6dec3`, `0b7fe8a`, `24d7e2d` | One machine | 60, 70, 60 | Held |
| `0b6ee60` | One machine, `--overload` | 46 | Held. Under 1 s with no fault on file |
| `027693f` | One machine, on disks; `--overload` | 400; 60 | Held. 0.19 s on a kill, 1.22 s when silent |
| `027693f` | Separate machines | 123 | Held. 0.65 s over 46 power cuts of one server, 12 of them with etcd's leader; 1.31 s when silent, with slow disks, lossy links and silent power cuts |
| `1fa4778` | One machine; separate machines | 400; 113 | Held. 0.21 s on a kill, 0.88 s on a power cut, 1.27 s when silent. With no fault, 40 MB/s for 120 s caused no failover |
| `751ee13` | Separate machines | 33 | Held, on the new data plane. 0.70 s on a power cut, 1.28 s when silent. The editing host hung in its own connect after the third fault |
| `b6541fe` | One machine | 70 | Held, with reverts, clones and an adoption |
| `80d84e8` | One machine; separate machines | 416; 110 | **Failed**: 1.85 s on a power cut, 2.20 and 2.08 s on one-way cuts. See [failover-under-load.md](failover-under-load.md) |

Every fault before the lossy one had been all or nothing: a process or a link worked, or it did not. A server that answers most
pings was never counted as down, kept winning epochs, and looked so idle that the balancer moved groups onto it.
