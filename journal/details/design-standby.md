# The standby: thresholds and rare cases

These go with [the design page](../../docs/design/standby.md), which explains the rest.

## A step

A standby goes back only if it is told to, or if its moment has fallen into a gap. A disk's *stamp* shows whether anyone else has written it.

A reader of the store cannot pin. If collection removes what a step is reading, the step reads a newer catalogue, or begins again.

| | What happens | After a crash |
| --- | --- | --- |
| 3 | It fills the disks that are part of no moment yet. On a device, it first reads what each batch replaces, and afterwards records each page's checksum. It replaces no page that has changed since | It checks that each byte is zero or was the copy's, and fetches what they lack |
| 4 | It fetches the other disks' changes into the redo file, and syncs it. It checks what they will replace on a device, saves that if it has to, and takes their room on the disks | The disks hold the old moment |
| 5 | It stores its note: the new moment, with the redo's length and the files to rename | From here on the step is done again, with no store |
| 6 | It renames, resizes, writes the redo to the disks, and syncs them. On a device, it first reads what each batch replaces, and stops if that has changed since step 4 | It saves what has changed, and goes on |

| The disk | What it needs is found by | It is written |
| --- | --- | --- |
| Is missing, or all zeros | The moment's map | At once. A new file has a hidden name until step 6 |
| Was being filled and is as it was left, or its content may be dropped | A comparison | At once |
| Holds a moment that the store has | The timeline between the two moments | Through the redo |
| Holds one that has expired | A comparison | Through the redo. A device's bytes are saved first |
| Is unknown, or holds a moment that has fallen into a gap or was lost with the bucket | A comparison | Through the redo, after saving |

From its first write in step 3 or 4, a device that allows it is reserved (`base/io/reservation.h`) until the step has ended.

Room in a file is taken with `fallocate`, and on a device by writing again what is there. Where a file system promises none, the step checks that enough is free. Taking room moves a disk's stamp, so the note first says that the stamps are unknown.

A bucket has gone back if its newest catalogue has a lower number than the note's. An adoption begins a new era, whose numbers are all higher, so across eras the standby asks whether history still has its moment's last write.

Up to 64 steps run at once, and 8 more that read or write whole disks.

## Older packs

1. The timeline has 32 bits of each piece's checksum. These are compared with the disk, at the place where the piece was written. So an older disk matches even the pieces that history has since overwritten in part.

| The pack | What is kept |
| --- | --- |
| Has upper halves | A piece that matches in both halves. Of any other, each whole block that does |
| Is from before 0.4.0 | A block that matches, in a piece of several blocks that matches too |

## Reading the disks back

After each look at the store, a group's follower reads the slices of 1 GiB that are due (`rereading.cc`), and compares them with the moment that the disks hold. What checksums cannot show is fetched, and compared byte by byte.
No step runs meanwhile, so it stops when the next look is due. Eight groups read at once.

A *pass* begins when half of `--verify-within` has gone by since the last one began, and its slices are spread over the other half. The note keeps its place. At its end, its beginning becomes the time of verification.
A step that has read or written all of every disk counts as a pass.

## Finding new catalogues

A [search](../../docs/design/shipping.md) takes a listing and some fifty requests. So a standby asks for the next catalogue by its number. At every third look that finds none, it checks that its own still has its copy,
and that no new era has begun. It searches only if either fails, after an error, and at every 200th look.

## Downloads

Each step opens two moments, which reads their span's segments, and new pages are differences from frames of earlier steps. So what is downloaded of packs and timelines goes into a circular file.
An object that turns out to be missing is dropped from it, and damage empties it.

## Releasing

A standby holds the lock of a group's state folder while it follows the group. Whoever wants the disks first creates the file `released`, which the standby looks for four times a second.
The standby ends steps 5 to 7 if it is in them, and lets the lock go. The other then takes the lock, finishes any pending step, and creates `handed-over`.
