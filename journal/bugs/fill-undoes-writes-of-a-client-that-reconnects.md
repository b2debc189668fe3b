# A restarted fill undid acknowledged writes

Found by a model tester who did an administrator's work.

## How it showed

QEMU ran on `serve --fill` with `reconnect-delay`. The server was killed and run again. QEMU reconnected, its next flush succeeded, and the copy overwrote a
write that had been acknowledged before the kill. Nobody got an error.

## Cause

The overlay logged a changed range only at a flush, as a disk with a volatile cache may. But a disk that loses its cache also resets its host. An NBD client that
reconnects is told nothing, and does not send acknowledged writes again. Our own test asserted the loss.

## Options

| Option | |
| --- | --- |
| Append the range without a sync | Enough for a kill. After a power cut the log could name a range whose data never reached the target, and the device's old bytes would stay there |
| The same, trusted only within one boot | Safe, but a client on another machine still loses writes silently when the server loses power |
| Fail the first flush after a restart | Takes the disk from an application that has lost nothing |
| **Sync the data, and then the range, before the answer** | Holds through any restart. Writes that wait together share one sync |

## Test and cost

`OverlayLog.AnAcknowledgedChangeOutlastsARestartWithoutAFlush`, and `test_a_fill_keeps_acknowledged_writes_through_a_crash_and_hands_over`.

Every write to a fill now costs what a write and a flush did. These are the means of 500 writes of 4 KiB, one at a time, to a file, on a busy machine. The first column
is an optimised build and the second is not.

| Write | Before | After |
| --- | --- | --- |
| The first to its range | 86 µs | 1,770 µs |
| A later one | 54 µs | 570 µs |

`serve --writable` has no log, and syncs nothing. No format changed.
