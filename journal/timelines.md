# Layered timelines

## The problem

Every write must stay addressable by time, metadata counts as uplink, and a 4 KiB database write can reduce to about 200
bytes. Opening a moment may take only a few requests of up to 300 ms, whatever the history. A node leads hundreds of groups
with volumes of up to 64 TB, so it cannot hold their extent maps, and a successor has only the catalogue.

## The map

These were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| Replay the segments from the start | The cost of opening grows with the history |
| A full map every so often | Costs the volume's size, not what changed |
| A copy-on-write B-tree | Scattered writes touch a leaf each, so a checkpoint rewrites most of the tree |
| A stack of sorted layers, merged in tiers | Chosen. A lookup asks every layer, but all at once, so it costs one round trip |

The first merge rule considered, "eight neighbours, none over half of their total", grows a layer less than threefold for each
rewrite when worked through by hand. A quarter gives about 4.5-fold. A window of exactly eight never merges
`big, 7 small, big, 7 small...`, so the window is eight or more.

The list of closed spans was first a tree of references, which costs a round trip for each level. Pages that hold the spans
themselves, merged by the same rule, cost one. In the simulator, with every request at 300 ms, opening and scanning a moment
takes under 1 s after 400 commits and after 1,600, and the root stays under 1,500 bytes.

On the running cluster, 10 million writes of 256 bytes (nine in ten following the one before) left 14.3 bytes of timeline
objects for each, with every checkpoint and merge and before any collection. The aim was about 10. Four are the checksum,
in the segment and again in each layer that keeps the extent. It stays, since it is the only end-to-end check of the
host's bytes.

## Thinning writes no layer

The plan was to cut a new checkpoint at each hourly point and at the edge of the dense history. With a collection every few
seconds that rewrites up to a span each time. Instead a retained point stays a time within a span, and the collector's walk
replays up to it. That keeps at most one span's segments for each point and costs no uplink, and the walk is still exact: the
test compares the set of pieces that it names with a byte-by-byte model.

The walk first took one span after another, and the simulator showed a collection of 63 MB taking three minutes at 300 ms a
request. What a span may skip can be bounded from the list alone, so 16 now go at once.

## Background work against the collector

A checkpoint names the layers that its span began with. If a merge replaced those in a committed timeline meanwhile, the
collector could delete them before the page that names them was adopted. So merges are adopted only between checkpoints.

## Two wrong answers that the simulator found

Both came from one idea: when a reader finds its tail released, it opens the moment again on a newer catalogue.

- Every copy of the tail was lost after the point had been resolved, and the gap was shipped. The reader opened the same time
  again, found the content from before the loss, and succeeded. It now checks gaps again, and must end at the same position
  as before. A rollback names a position, not a time, so timelines also record the positions that a log skipped.
- A write in the journals is one extent, but shipping turns its runs of zeros into holes. Looked up again, those bytes were
  dropped, which is right in a sparse image and left old bytes on a used device. The simulator's target is now filled with junk.

## Not solved at first

[healing.md](healing.md) has how this was solved later. A damaged pack was healed, but a damaged segment or layer was not: later moments are built on it. Starting a new stack with
everything marked as unknown, and copying the volumes again, would do it. One false "not found" from a store would then cost
a full copy and a stretch of refused points, so it was not made automatic.
