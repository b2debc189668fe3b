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
