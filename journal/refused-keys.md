# Refused keys

## The problem

A model tester withdrew the keys under 40 groups on three nodes. The store then got 195 to 614 requests a second, by the machine's load, against 60 in an outage with 503. Each group also logged a line a second.
A denial is final, so the client never retried it, and the budget of retries never saw it. But every caller has its own loop, and a group's takes about 15 requests.

The same tester gave a restore one stray 403. It exited, and deleted its progress.

## Options

| Option | Verdict |
| --- | --- |
| Back off in each caller | There are dozens, and the total still grows with the groups |
| Retry denials like 503 | A command with wrong keys would take 20 s to say so, and `status` would call the store silent |
| After a denial, queue all requests at 20 a second | With 166 groups on a node, by arithmetic, the queue is two minutes long, and `status` waits in it |
| After a denial, refuse locally when the budget is empty | One denied object, read by 200 callers, would get a sound one denied |
| **Wait a second for a turn, and only then take the others' refusal** | Built |

A request is refused without being sent only if twenty others took the turns of that second, and none of its kind succeeded. One success lets all go.
The kind is the method and the names in the query, since keys may read and not write, or write and not set a lock. A local refusal never counts towards the proof that one object is damaged.

If only writes are denied, a group's reads succeed, and no budget holds them. So its pause also grows, as it did for other failures that need an operator, to at most a quarter of a second for each group that its node leads.
That is the price: after an hour's refusal, a node with 166 groups can take 40 s to ship again.

## Stray denials

A read that is denied to keys that have worked is tried three more times, within 350 ms, unless that kind is refused already. At first every request was, but two tests showed that a denial is the real answer to deleting a locked version, or shortening its lock. A restore that is denied even so keeps what it has, since new keys let it go on.

## Result

One run of the tester's case, on a busy machine: 60 requests a second, which is the three nodes' budget, and under one line of log. The longer pause was not measured by itself.
