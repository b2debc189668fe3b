# A silent IPv6 address stopped writes, though IPv4 worked

Found by a model tester.

## How it showed

Nodes went by a name with both families, and IPv6 packets were dropped. A write still waited after 200 s, and `status` exited with 3.

## Cause

Addresses were tried in turn with no limit for each. Callers give up after about half a second, and every new connection began at the first address again.

## Fix

The next address is tried after 250 ms, beside the first, as RFC 8305 advises. That alone would not reach a third address before a caller gives up. So the process also remembers which addresses have failed,
in connecting or in the handshake, and lists them last for ten minutes. Remembering the one that worked would have undone a name server's spreading of load. The case's write now takes 1 s.

## Test

The case `silent-ipv6-stops-writes-though-ipv4-works`, since it needs a name with two addresses.
