# A waiting client was told of an empty volume

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A client waited in its handshake for a primary that hung at its opening. The splitter was replaced by one without that volume. The handshake succeeded, and `nbdinfo --size` printed 0.

## Cause

A start releases its waiting clients however it ends. If it is cancelled there is no failure to tell them, and a primary that is not open has the size 0.

## Options

| Option | |
| --- | --- |
| Release nobody at a cancellation | A client of a volume that only waits for the cluster finishes its handshake then, and that is what gets it handed over |
| Refuse the client when it connects | `NBD_OPT_INFO` gives a size without connecting |
| **Release nobody until the primary has opened or failed** | Built. The client stays in its handshake, and is disconnected with the old server |

## Test and cost

`test_a_client_that_waits_for_it_is_told_no_size`. Such a client must connect again after a replacement, even one that keeps its volume.
