# A `gap` group hangs behind a slow one

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

The nodes died, and 16 busy volumes of a `slow` group took the splitter's 65 MiB of buffers. A write of 1 MiB to a `gap` group then waited for the nodes, not for its `--max-stall`.

## Cause

The pool's rule kept one client from taking it all, but any number of clients could. Only requests of up to 64 KiB were sure of memory.

## Options

| Option | Memory beyond the pool | |
| --- | --- | --- |
| A pool for each group | 65 MiB for each group | A stuck primary still starves its group's other volumes |
| One request of any size for each export | 32 MiB for each volume | A host of 1,024 volumes could be asked for 32 GiB |
| **One of up to 4 MiB for each export, and one larger for each group** | 8 MiB for each volume, 32 for each group | Kernels and QEMU send no more than 2 MiB |

The first try gave that one request on top of whatever the group held in the pool. `test_memory_stays_bounded_under_the_largest_requests` then saw 139 MB against its 128. Now it is owed only to an export or group that has no such request at all.

## Tests

`test_a_stalled_group_leaves_memory_for_a_gap_group`, with writes of 1 and 32 MiB. The manual's caveat is gone.

## Cost

The memory above, only while the pool is full.
