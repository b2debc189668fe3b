# TCP clients that give up a large write pile up in a stall

**Found by** a model tester of the hosts. **State:** fixed.

It is what the fix of [closed connections that piled up](hung-up-clients-fill-the-splitter.md) leaves, and no regression.

## How it shows

A `slow` group stalls. Its client sends a write of 256 KiB over TCP, gives up, closes and tries again. After 511 tries the splitter refuses every new client, also of a `gap` group, until the stall ends. With writes of 4 KiB it does not.

## Cause

A connection that waits behind a dead one reads nothing. Its hang-up queues behind more bytes than the receive buffer takes, so it looks open.

## Options

The last was built.

| Option | |
| --- | --- |
| Limit the connections that wait on one export | It would drop live clients, which look the same |
| Read a waiting connection's requests | Each could hold as much memory as its client has sent |
| Read its first header, and send the first byte of that reply early | Likely right, since a closed socket answers with a reset. It changes the order of the steps that keep a dead client's writes from landing |

## The fix

One byte is not enough: a client may read it, and give up later. But the proof that keeps a dead client's write from landing needs the four bytes of the magic number, and passes a client once they are used up.
The first three bytes of any status are zeros, so a reply has seven that are certain. The wait gets three of them, after 4, 32 and 128 newer clients, and the proof keeps its four.

A client whose first request is a read, with large writes behind it, still looks open. A structured reply has another magic number, so no byte is sent early for a read.

## Test

`test_clients_that_give_up_behind_a_dead_one_do_not_pile_up[large]`.
