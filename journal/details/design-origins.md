# Rare cases of origins

The full rules behind [the design page](../../docs/design/origins.md), as they stand in release 0.6.0. That page defines the words.

| Code | Job |
| --- | --- |
| `host/splitter/origin_start.cc` | Accepts or refuses the disk, and works out what history lacks |
| `host/splitter/origin_disk.cc`, `origin_disk_checks.cc` | Reads and writes of pending ranges |
| `host/splitter/fill_edits.cc` | What a fill must not overwrite, and need not write |
| `host/splitter/pending_map.cc` | The durable map of them |
| `host/splitter/fill_marks.cc` | What shows in a disk's bytes that it is half filled |
| `host/splitter/origin_request.cc` | Gives the volumes of one `--from` one position |
| `stored/format/origin_change.cc` | Keeps the group from having a point until all of them have begun |
| `host/splitter/origin_work.cc` | The fill and the check, in the background |
| `node/history/origins.cc` | Pins the origin, and reads it for the host |

## A disk's states

| State | A start requires | If that fails | Next |
| --- | --- | --- | --- |
| No origin | For a fill, that all of it is zeros. For a check, that its first 64 MiB equal the point | It is refused | Begun |
| Begun, and never served | The same `--from`, and an attachment in the log. A fill's disk must hold only zeros, marks and the origin's bytes | The origin is forgotten, and it is judged as any other disk | Filling or checking |
| Filling | The map, and that pending ranges hold only zeros and marks, but for those that the map lists as begun | It is refused | Ended |
| Checking | The map, and that the disk is as it was left | It is judged as any other disk | Ended or abandoned |
| Abandoned: by a `--supersede` that is later than the check's start, or as its group is deleted | | | Ended, once what was not compared has been copied |
| Ended | What [any primary](../../docs/primaries.md) must show | | |

A device tells no holes, so a restart of its fill reads only the marks. The fill then reads each range just before it writes it, and requires zeros or the origin's bytes. So once a device is served, its map lists only clients' writes as begun. A range with another program's data stays as it is, and reads of it fail.

## The start

1. A node pins the point, and waits until it is shipped, since a log that loses its end uses those positions again. It gives the host a *grant*: a keyed hash that
   lets it read that volume at that position. The grant also holds for a host that the new disk's volume is moved to.
2. The splitter reads the disk. If it refuses it, only that pin goes.
3. It saves the map and its note, and attaches with a new lineage. The attachment names all the volumes that it was given for this `--from`.
4. A node compares the extent maps of the origin and of the log's end. Only what differs is dirty. For a clone that is everything.
5. A lapse tells the log that the disk is unchecked, or which disk is unfilled. The copy of the dirty ranges closes that gap.
6. Once the disk is served, the pins of the volume's earlier disks go.

## One step of the group

From the first attachment on, the log *awaits* each volume that it named. If the option named the group, it also awaits every other volume that was written after the point.
A retired volume counts by its last write, which the log keeps. If the attachment takes one of its own volumes back, the leader refuses it while such another volume's splitter is heard. Each volume that was written after the point is then awaited until it attaches with a `--from` or with `--supersede`, or is retired.
Otherwise nothing can mix, and a volume is awaited only until a splitter of it is heard.

| While the log awaits | |
| --- | --- |
| Any volume | The group is not protected, so `wait --filled` waits. The others keep their pins. That volume gets their position |
| One that was written after the point | The gap stays open |
| One that the group does not have yet | It counts as in its first copy. It is taken only with `--fill` or `--supersede`, and is dropped if its splitter starts without it |

## The order of a write

A write to a pending range goes to the log, is noted as begun in the map, goes to the disk, and leaves the map. The note is then saved, and the write is answered.

The map holds exact ranges, so no write needs the bytes around it. Past two million entries, writes to pending ranges wait for the background work.

A map whose last entry has rotted looks like one that a power cut tore. But it then has more bytes than the note says, and counts as lost. So the note is also saved before a write to a range that has only just been filled or checked.

## A check

A read of a pending range gets the origin's bytes, and compares the 64 KiB around it with the disk. The background work compares the rest by checksums, the dirty ranges first.

| A range | |
| --- | --- |
| Is equal | It leaves the map |
| Differs, or cannot be read | It stays pending, and the check does not end until a client has overwritten it |
| Is begun, but its write failed or was cut short | It can no longer be compared. The splitter writes the origin's bytes there, as a client would |

## Options that stay

A volume's note has a checksum and the position of each `--from` that it has used, and none is used again. A new volume counts as added later only if the option names the group,
a volume that the group still has began from it, and the log does not await the new one. Any other use of a `--from` is a new request, and its point is resolved anew.

## The pin's end

A node does not release the pin of a fill whose point is now in a gap. The splitter asks every 30 s, and reports the refusal as its trouble.
While a lapse could still reach back over a fill's point, the node renames the pin `filled-ID`, and the splitter goes on asking. A collection drops such a pin too once no lapse can, and so does the deletion of the clone. `wait --filled` finds its volumes' pins in any group, and judges them in the same way.

## The marks

A mark names its own offset.

There are four places for each doubling of the size, from 140 KiB on: 91 in a tebibyte. The origin's bytes for those places wait in memory, and are written last.

The application may overwrite a mark, but the write that would take the last one first fills the rest of the disk. A disk too small for any is filled before it is served.

A start looks for marks on any disk that is not known as its volume's present one. It takes a marked disk only if all of it equals its `--from`.

## Pins and collection

A clone's history never copies its source's timeline, since no commit may begin to refer to a [condemned pack](../../docs/design/collection.md). Its first copy goes through the shipper like any other.

A group cannot be deleted while it has a pinned `fill-` bookmark. A deletion ends the log, and then commits only if the bookmarks are unchanged. A node that pins commits a tick afterwards.
So either the deletion sees the pin, or the tick fails and nothing is served. `models/clone.pml` checks that.
