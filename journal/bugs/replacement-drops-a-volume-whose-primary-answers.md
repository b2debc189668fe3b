# A replacement dropped a volume whose primary answered meanwhile

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A primary hung at its opening, the splitter was replaced, and the hang ended. In 2 of 6 tries the successor took over without that volume.

## Cause

Both processes woke, and the old one got the lock. The successor excused its own failure, since the inventory did not list the volume as served, and never tried again.

## Fix

[The successor leaves such a primary alone](replacement-hangs-on-a-hung-primary.md) until the old process has ended. The verdict is too early, since the thread that opens cannot be called back.
So the old splitter leaves its end of their link open, for the kernel to close at its exit. Watching its process id would not work from another namespace. The wait ends after 15 s, since a thread that cannot be killed keeps the link open.

If the old splitter starts the volume in the middle of the exchange, and a client connects, the replacement is refused as for any volume that has clients and is not kept. A second try works.

## Test and cost

`test_a_successor_starts_it_when_it_answers` replaces during the hang, and no test forces the race itself. The volume starts up to 2 s later, which is how long [the old process waits for that thread](stop-waits-for-a-hung-primary.md).
