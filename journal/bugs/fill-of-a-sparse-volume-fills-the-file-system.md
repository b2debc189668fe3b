# A fill of a sparse volume fills the file system

**Found by** a model tester, under stress. **State:** fixed.

## How it showed

A volume with one block of 4 KiB in each MiB was filled into a file system with four times the room of its data. The fill never ended, and 15 of 20 reads failed. `restore --to` refused that file system, though its image would have fitted.

## Cause

A first copy leaves zeros out only in units of 64 KiB, so history had 60 KiB of zeros behind each block. A fill wrote them. A restore did not, but counted them.

## The fix

A fill into a file leaves out each block of 4 KiB that is all zeros. A restore whose extents would not fit reads a sample of 256 to 512 of their blocks, and is refused only if that share of them would not fit.

| Other option | Why not |
| --- | --- |
| Copy in units of 4 KiB | It does nothing for stored histories, or for zeros that an application wrote. And a database's empty pages would each cut an extent |
| Refuse no restore beforehand | One that cannot fit would fail only after hours |
| Count the zeros when a piece is stored | A new field in each extent, which old histories lack |

The estimate can be some hundredths off. A restore that it lets through wrongly ends when the disk is full, and can be run again once there is room.

## Tests

`Fill.ZerosBesideDataStayHoles`, and for the restore too `tests/known_issues/fixed/fill-of-a-sparse-volume-fills-the-file-system.py`.
