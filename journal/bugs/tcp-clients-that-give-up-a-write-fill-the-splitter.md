# TCP clients that give up a large write pile up in a stall

**Found by** a model tester of the hosts. **State:** open.

It is what the fix of [closed connections that piled up](hung-up-clients-fill-the-splitter.md) leaves, and no regression.

## How it shows

A `slow` group stalls. Its client sends a write of 256 KiB over TCP, gives up, closes and tries again. After 511 tries the splitter refuses every new client, also of a `gap` group, until the stall ends. With writes of 4 KiB it does not.

## Cause

A connection that waits behind a dead one reads nothing. Its hang-up queues behind more bytes than the receive buffer takes, so it looks open.

## Options

None was tried.

| Option | |
| --- | --- |
| Limit the connections that wait on one export | It would drop live clients, which look the same |
| Read a waiting connection's requests | Each could hold as much memory as its client has sent |
| Read its first header, and send the first byte of that reply early | Likely right, since a closed socket answers with a reset. It changes the order of the steps that keep a dead client's writes from landing |

## Test

[Its case](../../tests/known_issues/hangs/tcp-clients-that-give-up-a-write-fill-the-splitter.py) is expected to fail.
