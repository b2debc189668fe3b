# A dead client's write lands over a later one, through a proxy

**Found by** a model, while it mended [the general case](dead-clients-write-lands-over-a-later-one.md#what-is-left). **State:** fixed.

## How it showed

A client reaches its volume through a TCP proxy, and dies with a write still in that proxy. Its successor's write is acknowledged and flushed. The proxy then delivers the old one, and acknowledges the splitter's probe for the dead client, so the old bytes land over the new.

## Cause

The splitter takes TCP's acknowledgement as proof that an older client lives. A proxy acknowledges for one that has died.

## What was tried

The proof itself was the attempt, and closed direct connections. NBD has no message that a server may send unasked.

Behind a proxy, these two give the splitter the same bytes at the same times:

| | One client, with two connections | A dead client and its successor |
| --- | --- | --- |
| 1 | It opens A, and later B | The first opens A, sends a write that the proxy holds, and dies. The second opens B |
| 2 | A write on B is acknowledged | The same |
| 3 | It sends a write on A | The proxy delivers the old write on A |

The write must land in the first, and must not in the second. A hang-up on A comes only after that write, and as late as the proxy likes.
So the only rule that closes it is one writing connection for each export over TCP, which ends the clients that use several.

The 0.1 s of a client that was already connected could be closed. A build without that allowance was tried, with two TCP connections that rewrite one page in turn, as a database's log does. A write took 54 ms in the median, against 3 ms, since each waits for a delayed acknowledgement.
Asking for proof only where two writes overlap would cost that load the same. It was not kept: that stops every such database in plain use, against a takeover that is quicker than any detection of a death.

## The fix

A TCP connection may change an export only if no other has since its handshake. Otherwise it is closed, with no answer. A live client connects again and repeats the write, as QEMU does with `reconnect-delay`. A dead one's proxy cannot.

| Option | |
| --- | --- |
| The newest connection wins | A dead client may be newer than its standby |
| A connection's first write takes the export over | The dead client's first write may be the one that is held back |
| Answer the write with an error | A guest would see it. A closed connection is what clients already ride out |
| A proof from end to end, by TLS's key update | Only with TLS, and a client answers it only when it next sends |
| **Close a connection that has been overtaken, at its next change** | Built. No timer decides, so the allowance of 0.1 s and the count of acknowledged bytes are gone |

The mark is taken before the handshake's last reply, and a replacement hands it on. The early bytes of a reply stay, since they protect what a newcomer has only read.

## Cost

Over TCP a writable export no longer offers several connections, so `nbdcopy` uses one. A standby that connected before the active client's last write must connect again. Unix sockets are as they were, and a relay must not be put before one.

## Tests

`test_a_write_that_a_proxy_held_back`, and the case.
