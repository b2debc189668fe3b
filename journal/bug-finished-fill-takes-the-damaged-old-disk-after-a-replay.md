# A finished fill took the damaged old disk after a log replay

Found by a model tester of the fixes.

## How it showed

The application had only replayed its log on a finished fill, so the old disk had all of its writes. The path came to lead there, and 32 MiB of zeros were served as the moment, in 2 of 2 runs.

## Cause

That disk passed for a copy of the target, since [32 samples of the moment](bug-finished-fill-serves-the-old-disk.md) missed the damage, or excused it as a client's zeroing.

## Options

| Option | |
| --- | --- |
| More samples | Small damage passes any number |
| Refuse every copy of a finished target | A device without a lasting name could never go on unattended after a reboot |
| Fill it again | That overwrites the old disk |
| **Compare it with the moment, wherever no client has changed it** | Built. The plan lists zeroings that are too long for sums |

## Cost, and what is left

A finished target that is known by neither identity nor name is served only after the whole moment has been read again. It can be handed over without that. A page must be known as changed before it changes, so a write to a new range now takes four syncs.

While the copy is unfinished, there is nothing to compare. An old disk that has every one of the clients' writes is then taken for a copy, and filled. What is served is right, but that disk's other bytes are overwritten.
A stamp in a page that the copy writes last would tell the two apart. We did not build it.

`test_a_disk_that_lacks_one_write_amid_a_log_replay_is_refused` and `test_a_copy_of_a_finished_target_passes_after_a_long_zeroing`.
