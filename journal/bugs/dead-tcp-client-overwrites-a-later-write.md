# A dead client's write lands over a later one, through a proxy

**Found by** a model, while it mended [the general case](dead-clients-write-lands-over-a-later-one.md#what-is-left). **State:** open.

## How it showed

A client reaches its volume through a TCP proxy, and dies with a write still in that proxy. Its successor's write is acknowledged and flushed. The proxy then delivers the old one, and acknowledges the splitter's probe for the dead client, so the old bytes land over the new.

## Cause

The splitter takes TCP's acknowledgement as proof that an older client lives. A proxy acknowledges for one that has died.

## What was tried

The proof itself was the attempt, and closed direct connections. NBD has no message that a server may send unasked.

## Test

`tests/known_issues/loss/dead-tcp-client-overwrites-a-later-write.py` is expected to fail.
