# Another node answered for a dead one

Found by a model tester in the first check of the promises.

## How it showed

Nodes were renumbered while they were down, so one came up at the address that another still had in etcd. With a group's first copy wiped, the
stranger's "not found" was taken for the second copy's. Flushed writes became a gap, though that copy's node came back whole.

## The cause

Calls went to an address, and any node's certificate would do. Only the probe compared names.

## The fix

| Option | Verdict |
| --- | --- |
| Put the node's name in each request or reply | Every message would have to remember it, and frames too |
| Refuse to register at an address that another node has | Nodes could then never swap addresses |
| Compare the name in the certificate before sending | Built, once, for calls and for links (`Callee`) |

The node then counts as down, so the log waits for it. Pings, the index and the lending of caches name their node too. Readings of clocks do not need to.

## Tests

`Identity.AnotherNodeAtADeadNodesAddressDoesNotAnswerForIt`.

## Cost

One comparison of names for each call.
