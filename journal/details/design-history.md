# History: thresholds and rare cases

These go with [the design page](../../docs/design/history.md), which explains the rest. *Hollow* is the code's word for compacting a pack.

## Checkpoints and thinning

Checkpoints and merges run in the background and only add objects. A later commit takes up the result, if the job's inputs are still in the
timeline. So the writer keeps no map in memory, any result may be dropped, and a new leader needs only the catalogue. A
node's jobs share one bound on memory, and a merge streams.

The newest point, the last proven one and the last at which each splitter was heard always stay, and so do the unsettled moments of the last 30 s.

Eight or more neighbouring layers are merged when none is over a quarter of their total. Closed spans are listed in *pages*, which merge by the same rule, up to 512 spans each.

Opening a moment reads one page, then the span's segments and the layers' roots side by side (`view.h`). Looking up the first range takes one more round
trip, or two if a layer has over 2 million extents.

Each tier that is not by the calendar, such as the hourly one, keeps the first restorable moment of each period, counted from midnight UTC.

A collection *walks* the retained moments, oldest first, and marks exactly the pieces that they show (`walk.h`). At each one, older data has been marked already, so it merges only the layers that were written since the one before.

## Reading

A reader that goes through the cluster holds a pin, which keeps the moment and its objects. If the tail is shipped and freed meanwhile, or an object is collected, the reader loads the newest catalogue and opens the moment again.
If it then ends at another position, some of its writes were lost with the journals, and the read fails.

| Situation | What the reader does |
| --- | --- |
| It reads from the store alone | It opens the first catalogue that looks like the newest while the search goes on, and begins again if there is a newer one |

A host never gets the key: a node reads its volume for it. The volumes of one group share what the node has opened, so a
rollback or a `verify` of a thousand reads the timeline once.

| To save trips to the store | How |
| --- | --- |
| The nodes' uploads | Each node keeps its last packs and timeline objects, still encrypted, in a ring on its disk (`node.upload_cache`). It starts empty and checks each block. An object's key has the id of its *writer*, so a reader asks every node once for its ids, and then knows whom to ask. `restore`, `drill`, `check` and `verify` skip this cache, so that they find what is wrong in the store |
| Hedged reads | For its first 3 s, and again after 5 s without a read, a command sends its small reads three times at once, within an allowance of bytes, and takes the first answer |
| Scratch | A frame that has to be unpacked a second time goes to an unnamed scratch file, from which any byte can be read. The file takes at most half of the free room. A frame in strips goes there as it is stored. Others go unpacked until they take an eighth of the file's limit, and then compressed again in parts of 16 KiB that open one by one (`compact_frame.h`) |

## Strips and block sums

If a frame is stored [in strips](../../docs/format/packs.md#a-frame-in-strips), these commands can fetch its head and then only the strips that they need. So can a
read of `serve` that is neither sequential nor its first.

| Situation | What is fetched |
| --- | --- |
| Strips would save under 128 KiB | The whole frame |
| Two needed strips are at most 96 KiB apart | What lies between them too, as that is faster, unless under a twelfth of the frame is needed |
| A frame has had 24 requests for strips | The whole frame. If the caches do not keep it, it is fetched whole again only after 192 more, and then after 1,536 |

A part of a piece is usually checked by rebuilding the whole piece, which may need many more bases and folds than the part does. So a read of up to 256 KiB
rebuilds only its own blocks, and checks them against the pack's [block sums](../../docs/format/packs.md#block-sums). If those are missing or differ, it reads the whole piece.

## Warming up

A database has a few reads in flight, and each cold one takes two to six round trips. So `serve --writable` counts the scattered reads that took over 30 ms.
Once they have waited about as long as the link would take for the whole moment, it fetches that into scratch, without unpacking it (`warm_up.h`).

| Step | Rule |
| --- | --- |
| It lists the moment's extents | From the 64th cold read on, and 256 MiB of data for each. So a few reads of a huge volume cost little |
| It fetches the frames that hold live pieces, and then their bases | Once the list is complete. Bases of bases are left to the reads |
| It shares the link with the reads | It asks for up to 64 frames at once, and for fewer while each takes over 0.6 s |
| It stops | When it has half of the scratch file's room. The rest is for the frames that reads unpack |

## Many groups

`restore_many.h` runs one restore for each group, over shared caches. All points are resolved and pinned at the start, and 48 groups are
open at a time. A group lists its extents and reads its packs' directories ahead of its turn, but asks for frames only when those before
it have asked for all of theirs. The reader's queues are first come, first served, so the link serves the groups in order and never waits
between two. Each frame goes to scratch the first time that it is opened, since a later group may share it or copy from it.

## A backlog

The journals have no map by address, so opening an unshipped moment lists the records before it, once. Each 262,144 extents are
sorted into a run in a scratch file, and a read merges the runs (`tail_map.h`). When the backlog drains, the map stays, and what has been shipped is
left out of it. A full restore keeps the writes themselves in scratch as it lists them, up to twice the volumes' size, so the leader reads them once.

## Two moments

| Between the two moments there are | They look at |
| --- | --- |
| Up to 65,536 records | The ranges of those records, from the segments |
| Up to a million, and the newer layers hold at least four extents for each record | The same |
| More | The ranges of the layers that are newer than the older moment |
| More, and a merge has made even the bottom layer newer | Everything |

For a rollback, a node sends the host the older side's bytes, and the host writes those that differ from its primary.

`diff` fetches each side in the order of its packs, so the two versions of a sector arrive at different times. It keeps one 64-bit
sum for each sector, with random keys, which one side adds to and the other subtracts from (`sector_sums.h`). A sector that differs is missed with a chance under 2⁻³².

## Refresh

| Refresh | When |
| --- | --- |
| Looks at a group, as it was last shipped | After 256 MiB of writes under this leader. Then after each eighth of its live data, at least 128 MiB, or later if the last look found room to spare |
| Reads directories from the store, and not from the nodes' uploads | At its first look in each `--keep-all` or each hour, whichever is shorter. Only the store shows what has been hollowed |
| Begins | If a restore would fetch over 256 MiB. Or, at any size, if remnants and cold deltas together keep 16 packs |
| Also takes | *Remnants*, so that those packs can be deleted in time. A remnant is a pack that is hollowed to an eighth or less, and of whose content the present needs at most a 32nd |
| | *Cold deltas*, which keep other packs as their bases. Those are the live bytes of a frame in a hollowed pack, if the present names nothing in over three quarters of the packs that it copies from. They must come to at most 256 KiB for each pack that the frame copies from |

It skips frames that are likely to be the bases of live data, since a restore fetches those anyway.

| Refresh | When |
| --- | --- |
| Stops | A restore would fetch 2.5 times the compressed size of the live data, or every frame that is left is over a sixth live |
| Waits | The uplink is full, or refresh has spent its allowance: a twelfth of the node's uploads, or of what reduction has saved if that is less |
| | The group's copies within its longest retention are a twelfth of what it takes in the store. Retained points keep the originals that long |
