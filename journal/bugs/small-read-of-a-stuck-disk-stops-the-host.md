# A stuck primary stops the host

**Found by** a model tester of the clients. **State:** fixed, and so is [the start](one-hung-primary-keeps-the-host-from-starting.md).

## How it showed

One disk was stuck, with a full queue. A read of 4 KiB from it stopped every volume of the host until it was back. And a splitter that started while one primary's file system hung served nothing.

## Cause

A lone small read was tried on the loop, with `RWF_NOWAIT`. Newer kernels start the disk's read for that call, and wait for room in its queue. Primaries are also opened on the loop, one by one.

## Fix

The loop makes no read. `cachestat` or `mincore` could have told first whether the page is cached, but it may be evicted between the two calls, and Debian 12 has no `cachestat`.

## Tests

`test_a_small_read_of_a_disk_whose_queue_is_full`.

## Cost

A lone cached read now wakes a worker.
