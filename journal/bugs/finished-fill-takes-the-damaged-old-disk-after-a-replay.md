# A finished fill took the damaged old disk after a log replay

Found by a model tester of the fixes.

## How it showed

The application had only replayed its log on a finished fill, so the old disk had all of its writes. The path came to lead there, and 32 MiB of zeros were served as the moment, in 2 of 2 runs.

## Cause

That disk passed for a copy of the target, since [32 samples of the moment](finished-fill-serves-the-old-disk.md) missed the damage, or excused it as a client's zeroing.

## Options

| Option | |
| --- | --- |
| More samples | Small damage passes any number |
| Refuse every copy of a finished target | A device without a lasting name could never go on unattended after a reboot |
| Fill it again | That overwrites the old disk |
| **Compare it with the moment, wherever no client has changed it** | Built. The plan lists zeroings that are too long for sums |

## Cost

A finished target that is known by neither identity nor name is served only after the whole moment has been read again. It can be handed over without that. A page must be known as changed before it changes, so a write to a new range now takes four syncs.

## An unfinished fill

While the copy was unfinished, there was nothing to compare. An old disk that had every one of the clients' writes was taken for a copy, and filled. What was served was right, but that disk's other bytes were overwritten.

| Option | |
| --- | --- |
| Take a disk whose pages are all the moment's or zeros | It refuses a true target that held other data before, and downloads the volume first |
| Stamp pages, and let the copy overwrite them when it gets there | On a sparse volume they may all be gone long before the end |
| **Stamp eight pages, and write their share of the moment last** | Built. No read sees them, and a client's change goes over them as over any page. A copy with none left is compared with the moment |

That costs two more syncs for a fill, and a field that is appended to the plan. If clients have overwritten all eight pages, a half-filled copy needs an answer at a terminal. A thin device may keep the eight chunks. A fill that an earlier release began has no stamp.

## Tests

`test_an_unfinished_fill_tells_a_copy_from_an_old_disk_that_has_all_of_a_replay`, `OverlayLog.AStampStaysUntilTheCopyEndsAndCoversNoChange`, `test_a_disk_that_lacks_one_write_amid_a_log_replay_is_refused` and `test_a_copy_of_a_finished_target_passes_after_a_long_zeroing`.
