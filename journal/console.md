# Serving the console from the nodes

## The HTTP server

The port is open to anyone, and the process behind it holds journals. The first draft used cpp-httplib on its own
threads, with a bridge to the event loop. It was dropped before it ever ran: it needed a bounded pool, a shutdown
protocol between threads and the loop, and Debian's version has no setting that limits the number of header lines.
Boost.Beast on the loop needs none of that, refuses a header over 8 KiB and any body, and gives image downloads
back-pressure for nothing. The price is that handshakes run on the loop that carries writes, as those of other
connections already do. Large JSON bodies and the metrics are built off it.

## Logging in

Client certificates in browsers are hard to install, and passwords would be a second list of people. So a person uses
their certificate once to make a token. Signed tokens would need no storage, but could not be revoked. The hashes live
in the same list as the certificates, so revoking a name ends both.

## Each node reports the whole cluster

The usual way is for each node to export only its own figures. But a group without a leader would then vanish from the
metrics, and that is the one that most needs an alert. So `/metrics` surveys the cluster, and reports such a group's lag
as unknown. Scraping every node would cost the square of their number, so the manual says to scrape two, and only two
nodes keep the console's trend.

With 400 idle groups on three nodes, on a shared machine, `/metrics` took 0.15 s and `varve status` about 0.2 s.
`status --json`, which also reads each group's catalogue from etcd, took 4.3 to 8.2 s, and nodes' watches timed out
meanwhile: each concurrent call opened its own TLS connection to etcd. With at most 16 reads in flight it took 1.1 s.

## Restoring from the console

A restore needs a disk to write to, and the node's is the journal's. So the console checks the moment, streams a volume
to the browser, and gives the commands for the rest. No request changes the cluster, which leaves nothing for a forged
one to do.

## Downloading a scattered volume

A download must be in order, and a volume that has had a million scattered 4 KiB writes is not: every few megabytes of it touch
most of its frames. For 1 GiB, which `varve restore` brings back in 7 s:

| Design | Time |
| --- | --- |
| Read the moment 8 MiB at a time | Stopped after 4 minutes |
| A volume reader of its own, which gathers 64 MiB in pack order | Stopped after 10 minutes |
| Ask the node's history service, as a splitter does | 11 s |

The second was a wrong guess: `varve verify` used the same reader and took 20 s, so the reader seemed to be the difference. What
verify also had was the nodes' own copies of recent packs, and by the third run the service could shelve the bases of deltas on
disk. We did not separate those two. A volume whose packs are only in the store is still fetched about once for each 64 MiB.
