# The clients: thresholds and rare cases

These go with [the design page](../../docs/design/clients.md), which explains the rest.

## The store

| The store | The client |
| --- | --- |
| Has no multipart uploads | Refuses it, since the [stamps](../../docs/design/shipping.md) need them. `cluster create`, `doctor`, `adopt`, `mirror` and `upgrade` fail, and a node ships nothing. Reading it still works |
| Denies one object | Takes that for damage only once it has read another. Until then it is a missing right |
| Moves no byte for 10 s | Drops the connection and retries, waiting twice as long |
| Fails some keys of a `DeleteObjects` | Sends those again |
| Has no `DeleteObjects`, as Google Cloud Storage | Deletes key by key from then on |
| Asks for `Content-MD5`, as a bucket with Object Lock does | Sends it with every PUT from then on |
| Itself redirects, or has no such bucket | Fails, and says what to change. For a read it is an outage, if the bucket has answered this process before |
| Has archived an object, or keeps failing it while it sends others and answers about keys beside it | Reports the object as damaged (`s3_reading.cc`). It never counts as absent, and nothing is deleted for it. Since it may be sound, a request to a volume that is being filled waits for it, and a read of `serve` waits two minutes |

One TCP stream cannot fill a long link, so each request in flight has a connection to itself, which is used again afterwards. Metadata, data and background work have separate limits (480, 480 and 32
requests), so none queues behind another. Under an uplink cap, metadata gets the link first and background work last, even if
another upload has begun. An upload of 256 KiB or more waits for the store's go-ahead (`Expect: 100-continue`), so a throttled one costs no uplink. If the store answers that with 417, the client stops asking.

## etcd

- A read goes to the member that answered last. After a refusal or 100 ms of silence, all waiting calls share one search:
  each member gets one probe at a time, at growing intervals, and the first to answer is used. Every read is linearizable, and all
  pages of a listing are at one revision.
- etcd's database has no checksums, so an answer counts only once two members have given it. A read goes to two at once, and a third decides
  between them. A commit also writes a random receipt, and two members must bear out its outcome at that revision. A watch follows two members, and a third while those differ.
- A transaction, or *commit*, is sent once. It follows a read, so it goes to a member that had a quorum a moment ago. If its answer is
  lost, the caller is told that the outcome is unknown. That happens as soon as another member leads, or its own has been
  silent for 400 ms while the others answer.
- etcd tells an idle watch of its progress twice a second, and a watch that hears nothing for 3.5 s ends: its connection may have died unseen.
- A watch outlasts an election. It also ends when its revision was compacted, when its member has been silent for about 2 s while
  another answers, or when none has answered for 4 s. The caller then lists again.
- Reads that wait behind one under way go as one request, after 20 ms at the most. So do small commits, unless one changes a key of another.
  Each still succeeds or fails by its own expectations, so commits of different keys may have the same revision.
- At most 16 reads and 16 commits are in flight, and no call takes more than 4 s.
