# Reduction: thresholds and rare cases

These go with [the design page](../../docs/design/reduction.md), which explains the rest. A *mark* is an anchor or an address by which the disk cache finds a slice.

## Matching

| Stage | Runs | What it does |
| --- | --- | --- |
| Unfold | On all cores | Finds [compressed blocks](../../docs/design/reduction.md#compressed-data), whose text the later stages see in their place |
| Scan | On all cores | Finds anchors, about one in 300 bytes. Pieces of zeros are stored nowhere |
| Look up | One batch at a time | Asks the index about the hooks |
| Borrow | Beside other batches | Fetches from the store the frames that share much with the batch |
| Recall | One batch at a time | Reads what the anchors name from the disk cache |
| Match | In [lanes](../../docs/design/reduction.md#lanes) | Compares each block with cached frames, and keeps the equal runs as copies |
| Cut, seal | On all cores | Makes the disk cache's slices. Compresses and encrypts each frame |
| Read back | On all cores | Opens the pack, and compares each piece with its checksum. The cache stands in for the bases. Each part of a fold was refolded when it was made, so a node that is behind refolds one frame in 16, and compares the other folds' contents with what was proved |

Blocks have up to 64 KiB. Anchors find what addresses cannot, such as a page's image in a database's log, or a file on another volume.

A batch's bases must fit in memory together. So a batch is at most a sixth of `node.cache_size`, within 16 to 128 MiB.

What is left is searched again with *fine anchors*, about one in 48 bytes, which find a single
row that was logged shortly before. That search covers only what is in memory, and skips a long write that resembles nothing. Later blocks still find that write's rows, unless its volume never matches.

Rows of one length, as in a JSON log, agree wherever they are laid over each other. So each of those two searches may compare four bytes for each byte of the block.
After that, an anchor is followed for only 128 bytes to each side, which is enough for its own row.

A node with a backlog takes the oldest writes first, but in *turns*: a group gets up to 32 MiB, or half, of each batch until it is 3 s ahead of the oldest write.
So fewer compressed files are cut, and a group's bases are still in memory. That lead is at most half of the backlog, and a sixteenth of the journal.

## Lanes

Cores are those of the node's affinity mask, or its control group's quota if that is less.

| Situation | What happens |
| --- | --- |
| An earlier lane has one of a lane's groups, and is not built yet | The lane waits for it, so a page always finds its last version |
| A lane shares hooks with such a lane, as when an update reaches many groups | It waits too, unless they are at most a 32nd as many as its new ones. So the data is stored once |
| A lane has folds | Its long blocks are first compared on all cores, which leaves one core little to do |

There is about one lane for each core.

Each lane builds packs of its own, and up to three batches are matched at once. A node that keeps up has one lane, since each pack costs a request.

All lanes share one cache in memory. They read it without a lock, each through a *view* (`cache_view.h`), which has two rules:

1. A lane sees its own frames, and the whole frames of lanes that began before it. That keeps invariant 3.
2. What a view has seen stays until its batch is matched.

So beside `node.cache_size`, a node holds what up to three batches have added to the cache, and three to six batches themselves.

## The disk cache

A page gets a slice when it is new, and its later versions are stored as differences from that. Once a difference is a sixteenth of the page, that version gets a new slice.

A slice holds host data as it was written, and says where in the store those bytes lie. So one read from the disk is enough to use it as a base. Slices are found by *marks*, one anchor
in each 2 KiB (fewer if the slice is compressed), and the address of each 8 KiB. The address finds a page whose every row has changed a little, as when PostgreSQL marks them all as committed. The table of marks takes 8 MB of memory for each GB of the disk cache, up to 1 GiB, and 2 MB from 550 GB on.
When it is full, old slices keep only their first mark.

Most rows have no mark, and a compaction or a snapshot repeats them in another order. So when a fold's text names two slices that lie within 96 KiB, those between them are read too.

Slices are written in *zones* of 256 KiB. When the file is full, a new zone replaces the one that is expected to save the fewest bytes for its time there. The cache learns
that for each volume: after how long its data is written again, and whether it then comes back once more. So a log stays until it is rotated, and a table until it is compacted, and then both leave first.
One first mark in 16 is kept after its slice has left, which shows what more room would have saved. [The journal](../bases-for-data-larger-than-flash.md) has the measurements.

| Situation | What the disk cache does |
| --- | --- |
| It is half full | New slices are compressed, for about 4 CPU seconds a GB. That stops once it has been filled eight times and misses under 1% of what comes back |
| A page is in use, and the rest of its zone is not | Its slice is written again. So is any slice in use that is near the age limit, which is eight fillings |
| A volume's new slices are worth under half of what three quarters of the zones are | They would leave at once, so they are cut for only one pack in eight |
| A volume's writes match nothing | After its first GiB, only a sixteenth of them are kept |
| The disk is behind | A batch waits for it, unless its writes are 8 s old or would fill a tenth of the journal. Then its slices are dropped |
| A volume's pages seldom resemble their last versions | After its first GiB, only a 64th of them are read by their address |
| The node restarts | It reads its marks back from a second file. It starts empty if its size has changed by more than a tenth |
| A group moves here | The index says which frames the writes resemble. The nodes that hold those *lend* their slices, over the local network |
| A group's leader dies | The next node by name lends them. It has a *mirror* of that leader's slices, as long as it has room to spare |
| The disk is slow, full, old or damaged | It costs bytes only. Each slice has a checksum, and is used only if no pack that it names is condemned |
| Uploads wait | A new pack's slices take their room in the cache at once, and serve this node from memory. They reach the disk and other nodes only once it is stored, since until then its name may stand for other bytes. Past 128 MiB of them, idle cores compress them. Past 256 MiB no more are cut, or past 512 MiB if the cache compresses anyway |

## Effort

Every 2 s a node looks at what limits it: how many batches queue, how often a job waits for a core, and whether the uplink is *full*: a new batch would have to wait for it.
With `auto`, it gives up first the work that saves fewest bytes for a CPU second. A node is *behind* once its journal is a quarter full, or lag is 20 s.

| Technique | Needs an effort of | It is still left out |
| --- | --- | --- |
| The disk cache, and all anchors instead of one in four | 2, and any with `auto` | |
| Unfolding | 2 | In part by `auto`, under [a long backlog](../../docs/design/reduction.md#compressed-data) |
| Fine anchors | 3, and any with `auto` in a batch of which a sixteenth is unfolded text | |
| A zstd level above 1 | 3 | For a frame whose sample gains under 2% from it, such as encrypted or compressed data |

A frame is [text](../../docs/design/reduction.md#text) if it has 64 KiB of literals, of which nine tenths are printable ASCII or UTF-8, and its zstd level would be above 1. It is not if over an eighth of its hosts' blocks of 4 KiB that have text in their middle begin with a binary header. Strips go first, where they are cheap.
It may be sorted from 256 KiB on, if twice the time that sorts have lately taken fits into the uplink's queue less 1 s. On a node with one batch that is not behind, it may instead fit into the first second of sealing its pack. A slow sort counts for half after each 15 s.

| Effort | zstd level | `auto` uses it |
| --- | --- | --- |
| 1, 2 | -5, 1 | While the cores are full and the uplink is not, once the journal is a quarter full or lag is 20 s. If it [unfolds](../../docs/design/reduction.md#compressed-data) much, it first gives that up |
| 3 | 4 | While batches queue, and the uplink is not full |
| 4 | 6 | Usually |
| 5 | 16 | While lag is over 30 s, the uplink is full, and the reducer is mostly idle |

`auto` sorts text while over a second of packs wait for the uplink, or while the node keeps up and has no other batch.

A fixed effort of 5 always sorts, and the others never do. The collector sorts the text that it stores again.

## The index

Each node's *shard* has three parts:

| Part | Holds | Its size |
| --- | --- | --- |
| Recent | A hook for each 38 KiB of new data | Fixed |
| Sampled | A hook for each 304 KiB. These are also logged to disk | 35 MB for each TB. Past the limit, the oldest go first |
| Reservations | The hooks of the batches that nodes are storing now | Each lasts 15 s at most |

Once a day a shard drops the hooks of [condemned](../../docs/design/collection.md) packs, from each file of which they are a quarter. The rest of that file moves to the newest.

Each sampled hook also goes to its *heir*, the node that would have it if its owner left. The heir keeps this spare copy only on its disk, in at
most `node.index_memory` more bytes. A shard that has lost its hooks, or is new, asks its peers to send them from those files (`node/index/refill.cc`). For example,
when one of twelve nodes is replaced, each of the other eleven has an eleventh of its hooks.

Only new bytes get hooks. The index learns of a pack once that pack and its bases are stored. A node needs a connection to every shard, and each TLS handshake
delays writes. So it opens at most 16 at once, and 4 a second.

The same new data, such as a software update, may reach all nodes at once, and should be uploaded only once. So a batch reserves its hooks, and waits if other nodes have
already reserved at least a 32nd of them. It gives up its own reservations meanwhile, so no two batches wait for each other. The wait ends after 8 s, when the journal has filled by another tenth,
or when the other node stops answering. A wait may be in vain, so a node spends at most a ninth of its time on those that find nothing.

| Fault | Cost |
| --- | --- |
| A shard is dead or slow | Its hooks count as new after 0.5 s, and it is left alone for 5 s. The other shards' hooks find the same frames |
| A shard is wrong | A wasted fetch |
| A shard's disk is lost or damaged, or a node joins or is removed | The peers hand the hooks over, and the store is not asked |
| Several disks are lost at once | A hook is lost if both its owner and its heir are: 1.5% of them, with two disks of twelve |
| Most disks are lost, or a new cluster adopts the bucket | Each shard is rebuilt in the background from the packs, with about one request for each |
| The pack is damaged, deleted or condemned | The data is stored again |
| The store is slow or down | Borrowing gives up when nothing has arrived for 3 s, and after 20 s in any case. It may wait longer for [its share of the link](../../docs/design/shipping.md#sharing-the-link) |

## Borrowing

| Situation | A frame is fetched if this much of it is likely to match |
| --- | --- |
| The memory cache has room | A 64th |
| It is full | An eighth |
| It is full, and only sampled hooks point to the frame | A fifth |

Downloads come out of an allowance, which starts at 16 MiB and which the hosts' writes earn. A frame is a *duplicate* if about a third of it is likely to match.

| The frame | Is fetched | Its batch waits for it |
| --- | --- | --- |
| A duplicate that another node stored, or this one before a restart | Always, at no charge | If such frames are an eighth of the batch, since uploading them would take longer. Otherwise as below |
| A duplicate of this node's, which has left its caches | While downloads are under 4% of the hosts' bytes | Until two later batches wait behind it. While the reducer is the limit, it is not fetched |
| Any other, as on databases | While they are under 1% | The same |

## What a read costs

A frame aims at 1.25 MiB in the store. A base in the same pack takes one request, and one in another pack takes two, since that pack's directory comes first.

If a copy would make the chain longer, the bytes are copied from where its base got them, or else stored as literals. A write copies from at most 12 frames, and one more for each 2 KiB of its length.
