# A program that only read a device undid acknowledged writes

**Found by** a model tester, before 0.4.0 was released. **State:** fixed.

## How it showed

Another program read a block device in a loop, as the manual allows. A client wrote whole pages, and then 100 bytes of each. Within six rounds the rest of a page had gone back to older bytes, on the disk and in the export.
History was right, and nothing reported an error. Whole sectors did it too, if a TRIM shared their batch.

## Cause

A device's cache is dropped when an asynchronous direct write begins, and not when it ends. A read in between leaves the old bytes cached.
Any change that was not whole sectors went through that cache, which wrote the whole page back. The splitter first asked the kernel to drop the page, but `POSIX_FADV_DONTNEED` is a hint, and skips a page that is mapped or in use.

## Options

| Option | |
| --- | --- |
| Drop the page more firmly | The calls that can do so drop the whole device's cache, or change the disk |
| Refuse a primary that others read | `udev` and `blkid` read every device, and a reader can come at any time |
| Write devices only through the cache | That [halved deep small writes](../never-roll-forward.md#how-the-primary-is-written) |
| **The splitter never uses a device's cache** | Built. Part of a sector is read, changed and written directly, while no other batch is under way. Zeroing by hand reads and writes directly too |

## Files

Files still mix the two: the end of a file need not be a whole block, some file systems have no direct I/O, and the cache serves their reads.
A file system drops the cached pages again when a direct write ends, before it reports that end. If it cannot, the next sync fails.
The same test found no stale read and no undone write on ext4, XFS, Btrfs or tmpfs, before the fix or after it, with another program's `pread` or `mmap` and the splitter's own reads racing the writes. NFS and FUSE were not tried.

## Test and cost

`test_a_program_that_reads_the_primary_undoes_no_write`. Three of its four cases with a device failed before the fix.
A change that is not whole sectors now waits for a read and a write of the device at each end, one change after another. The kernel's NBD client sends none. That was not timed.

The other program may still read old bytes from the device's cache. It needs `O_DIRECT`, or the export, to see the present ones.
