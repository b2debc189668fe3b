# The clients: thresholds and rare cases

These go with [the design page](../../docs/design/shipping.md#the-store), which explains the rest.

## The store

Both clients run on one HTTP client (`src/clients/net/http.h`): libcurl on a thread of its own, so that TLS and copying never delay a host's write. It follows no redirects, and ignores proxy variables; `store.proxy` sets a proxy.

The bucket is in the path or, with `store.virtual_host`, in the host's name. Requests carry Signature Version 4, which covers the payload.

A call that fails is retried for 20 s, after random pauses of up to 1 s (`retry.h`). All calls share one budget of retries: 20 a second, plus one for each success.
Once `restore`, `diff`, `drill`, `rollback` or `check --from-store` has had an answer, it waits longer, and gives up only after an hour with no answer at all.

| The store | The client |
| --- | --- |
| Answers 5xx, 408, 409, 429, or a 400 that is not known to be final | Retries |
| Puts an error in a 200, cuts a body short, sends the wrong range, or moves no byte for 10 s | Retries |
| Is behind a proxy that answers in its place | Retries. An upload counts only with an empty answer that has an ETag |
| Ends an upload after more than 10 s | For an hour, keeps no more under way than the link carries in a third of that time, and sends larger objects in parts of 5 MiB (`upload_window.h`) |
| Denies a request | Tries a read three more times, if the keys have worked. From then on every request of that kind counts as a retry, until one succeeds (`refusals.h`) |
| Refuses our clock | Signs by the store's clock from then on |
| Lacks `DeleteObjects` or `ListObjectsV2`, asks for `Content-MD5`, or refuses `Expect: 100-continue` | Adapts from then on |
| Denies, has archived or keeps failing one object, while it sends others | Reports that object as damaged (`s3_reading.cc`). Nothing is deleted for it. If the store says that it is busy, readers first wait as in an outage |
| Keeps versions, so that a delete only hides | Deletes the key's versions too, or warns if it may not. With [Object Lock](../../docs/design/locks.md) that is left to a later pass |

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

The client uses the v3 JSON gateway of etcd 3.4.23 or later, over mutual TLS. No call takes more than 4 s.

Past its quota, etcd refuses every change until it is compacted and defragmented and its alarm is cleared. Each node looks for that alarm once a minute, and does all three.
