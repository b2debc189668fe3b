# A dead client's write lands over a later one

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

The cluster stalls. An application with 10 MiB of writes in flight is killed and started again. Its new write and a flush are
acknowledged. The splitter then reads the rest of the old socket, and puts those bytes over the new ones, on the primary and in history.

## Cause

A connection learned of a hang-up only when `recv` had nothing left. Requests that waited for memory stayed in the socket, and kept
their right to begin for as long as that took. Nothing ordered them against another connection's.

## Options

| Option | |
| --- | --- |
| Drop the backlog when `poll` shows a hang-up | Right for a Unix socket. Over TCP the FIN queues behind the unread bytes, and megabytes of those can still be on the client's machine |
| A new connection waits until the older ones have drained | A busy older one never drains, and a paused one would block the newcomer for ever. "Drained" over TCP needs a timer, and after a partition the old bytes arrive later than any timer. It also misses a standby that connected first |
| One writer for each export | Breaks multi-connection clients, and `varve attach`, which connects every second |
| Send TCP urgent data as a probe | A second urgent byte turns the first into ordinary data, which corrupts the stream |
| **The older connection proves that it is alive before it changes anything** | The newcomer never waits for a live client, and no timer decides |

NBD has no message that a server may send unasked. But every reply to a change starts with the same four bytes, whatever its outcome. The server
sends them early and waits for TCP's acknowledgement. A closed socket answers new data with a reset (RFC 1122, 4.2.2.13), and a half-closed one acknowledges it.
So a client that pipelines its writes, disconnects and shuts down its sending side is still served. The first plan took `POLLRDHUP` for death, and would have dropped those.

Reads had the same fault in a milder form: the restarted application read its log's end, and the dead one's begun writes changed it afterwards.
A new connection now waits until those of clients that have hung up have ended.

Both facts go to the next splitter in a replacement: that a reply's first bytes are out, and that a proof is due.

## What is left

A TCP proxy acknowledges for a client that is dead. A dead TCP client whose hang-up is hidden behind its backlog does not hold up a newcomer's *reads*; its
begun writes still come before the newcomer's, and the rest never land.

## Tests

`tests/system/test_dead_clients.py`. Five of its six cases with a dead client fail on 0.2.0; the standby on a Unix socket passed there by the luck of the order. The
late arrival is made with `SO_MAX_PACING_RATE` on a closed socket. Two more tests keep live clients whole through proofs and replacements.

## Cost

Nothing for an export with one client. With several, one `poll` for a change that follows another client's. Over TCP, an older connection drains and waits for one
acknowledgement (up to 40 ms if delayed) after each newcomer, and in [one more case](dead-tcp-clients-write-lands-over-a-standbys.md), which the first fix missed. Two fields are added to a replacement's message.
