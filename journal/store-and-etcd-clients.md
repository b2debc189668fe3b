# One HTTP client for the store and for etcd

## The problem

A node's event loop carries every host write, and the same process must push hundreds of MB/s through TLS to a store
300 ms away. It must also reach etcd within a failover's budget of a second, even when the member that it last used
is paused and not dead.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| The AWS SDK, and gRPC for etcd | Debian 12 has no AWS SDK. Its default credential chain asks a metadata service. gRPC brings generated code and a second thread pool for four calls |
| libcurl's sockets on the node's own loop | Encrypting a 64 MB pack would sit in front of host writes |
| A blocking request on each of many threads | 120 MB in flight as 256 KiB reads is 480 threads, and cancelling one is hard |
| libcurl multi on one thread for each client | Chosen. etcd has its own thread, so it never waits behind a pack |

## What we measured

Against the lab's store at 300 ms a request, 400 MB/s and 1% errors, over plain HTTP, one run of about 8 s each,
ramp included, in a build at `-O1` on a busy machine:

| | MB/s | CPU s/GB |
| --- | --- | --- |
| 32 MiB uploads, 12 at once | 349 | 1.9 |
| 256 KiB reads, 480 at once | 373 | 2.8 |
| 4 MiB reads, 48 at once | 363 | 1.2 |
| Uploads capped at 100 MB/s, first version | 98 | 10.6 |
| The same, granting tokens once in 5 ms | 98 | 2.3 |

The first cap handed out tokens on every turn of the loop. Resuming a paused transfer makes libcurl's next poll
return at once, so the thread spun, granting a few bytes each time. The rate was right, and only the CPU showed it.

## Two traps

- libcurl silently resends a request when a kept connection closes before any answer. A compare-and-set that is
  applied and then resent comes back as "failed", and its caller would conclude that nothing happened. The callback
  that runs before each sending now aborts the second one.
- A commit that was sent to a paused member cannot be taken back or raced against another member. So a commit follows
  a read, which can be raced. That costs one round trip, and spares most commits a 4 s wait.

## Read against the specifications

The tests had passed on the lab's store and on MinIO, so the clients were read against etcd's maintenance guide, bug reports
about other stores, and what S3 is known to ask. None of the S3 cases was tried on the real service: each has a test against
a scripted server.

| Found | What it would have done | Now |
| --- | --- | --- |
| Google Cloud Storage has no `DeleteObjects` | No garbage would ever go | Single deletes, after the first refusal |
| Object Lock wants `Content-MD5` on a PUT | Nothing would ship | Sent after the first refusal. Sending it always was rejected, as it hashes every uploaded byte once more |
| A listing of versions has pages too | An empty first page left the versions billed | One pager for both listings |
| etcd compacts by revision only every five minutes, and its quota is 2 GiB | By arithmetic, 400 groups with 65 KB catalogues and a commit every 5 s pass it | Compaction every 30 s, and 8 GB |
| A full etcd stays read-only after space is freed, until its alarm is cleared | No shipping and no failover, for good, with nothing in the manual | A node compacts, defragments and clears it; tested on a 16 MiB quota |
| etcd's bug tracker: a watch that starts at the revision of a compaction leaves out a deletion made in it. Debian 12's 3.4.23 does so in our test | A node that was paused between a listing and its watch could keep a deleted group or node in its mirror for good | A watch starts one revision early and drops what it knows, so etcd refuses it and the mirror lists again |

A second reading, of the NBD server and both clients, found only that last row.

The quota's deeper cause stays: each commit rewrites the group's whole catalogue, with its bookmarks. Keeping them out of
etcd's copy was considered and left, because that copy is what mends a lost catalogue byte for byte.
