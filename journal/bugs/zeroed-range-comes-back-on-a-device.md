# A zeroed range came back on a device that cannot zero

A model tester of the clients found it, on Linux 7.3. A client wrote 1 MiB to a loop device on ramfs, zeroed 64 KiB in the middle, and flushed. The range
read as zeros until the cache was dropped, and then as what the disk had held before the write. A start that sampled such a page blamed another program, and
copied the old bytes into history. No fault was needed.

## The cause

`fallocate` on a block device first takes the range out of the page cache, and only then asks the device. Where the range is part of a large folio, the kernel
zeroes that part and forgets that it was dirty. The call then fails, since the device cannot zero. The fallback read the range, to write only the pages that
held something, saw the cache's zeros, and wrote nothing. `BLKDISCARD` on a thin volume treats the cache in the same way.

## The options

| | Cost |
| --- | --- |
| Write zeros over the whole range | A trim would allocate a thin volume in full |
| Write zeros within 2 MiB of each end, where a folio can straddle it | Each small trim allocates, and it rests on the size of a folio |
| Ask sysfs whether the device can zero, and skip the call | It can still fail, and the discard has the same effect |
| Drop the cache with `posix_fadvise`, and read again | That is only advice: a page that a reader holds stays |
| **Read around the cache, with `O_DIRECT`** | One `open` for each zeroing on such a device, and a read of the disk where the cache used to answer |

A file system that says `EOPNOTSUPP` has touched nothing, so its cache is still believed. After any other failure on a file, zeros are written in full. A stretch
that cannot be read is written too. Restores, fills and rollbacks zero through the same function, so they had the bug, and have the fix. The cost was not measured.

`test_a_zeroed_range_reaches_a_device_that_cannot_zero` shows it. It reads the file under the loop device, since the device itself would answer from the cache.
