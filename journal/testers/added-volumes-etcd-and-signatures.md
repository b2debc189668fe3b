# Added volumes, etcd's members and signed objects

A model tester ran these on labs of three nodes, once each.

## Found, and since fixed

| What was done | What happened |
| --- | --- |
| A volume was added. Its disk was emptied, and the splitter started with `--from POINT --fill` and the same path | The options were ignored. Zeros were served, and became `latest` |
| One of a splitter's two volumes was removed, and added `--from` a bookmark of the whole group. Or both were removed first | `latest` mixed the bookmark with the present, and was called exact |

The tester ran the first, and the second with one volume removed, again after the fix: the point is served, and the addition is refused. `tests/system/test_volume_add.py` has all three.

## Found, and left

None loses data or gives wrong bytes.

- `volume remove` in the middle of a fill does not say that the disk is incomplete. A plain `add` goes on with the fill.
- A refused `add --fill` leaves the file that it made, though it says that nothing was changed.
- After its disk was missing at a start, the same `add --from` is refused. The refusal names the way on.
- In a mirror that keeps versions without a lock, `--as-of` a time before its last run calls the newest catalogue damaged, so `latest` and `check` exit with 6. The superseded `-copy` has been erased. With a lock, that `latest` restores.
- With etcd down, two restores of 1 MiB took 12 and 15 s, against about 1 s with it. The machine was heavily loaded.

## What held

| Area | Trial |
| --- | --- |
| Adding | A fill that was removed midway, or whose disk was missing after a kill, kept its acknowledged write. A write behind a removed volume opened a gap. A clone came through `--replace`, and a resize through a kill. A rollback worked on an added volume, and was refused beside a removed one. One file under two names was refused |
| A group's `--from` | With both volumes removed and the splitter restarted, adding one gave no mixed point |
| The finisher | 15 kills during unaligned writes of 4 MiB, each with a start at once, left no torn write and no gap |
| etcd | Each member was paused, and killed together with a node. Writes, groups, bookmarks and restores went on. So they did after another node's restart, and all but restores were also tried with the store down |
| Without etcd | A moment was restored, and then the journals, the state directory and the primary went back. It was refused with 4, from the cluster and from the store |
| Signatures, on MinIO | Two past times restored with the kit, and with one that lacks the signing key. A past restored after every pack was overwritten, after healing from a mirror, and after every object was hidden. Only stamps were unsigned. With a wrong key, `restore`, `check` and `adopt --as-of` refused, and the past still restored |

## Not run

Block devices, five members of etcd, damage to a member's database, forged dates, and a move to a mirror. `varve vm` was only read, and that found nothing.
