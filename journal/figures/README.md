# Past runs, in full

These pages have the runs behind [the manual's figures](../../docs/performance.md), and older ones. They are not kept current: where they say "today", they mean the time of the run.

Each figure has the command that made it. Run the commands from the repository's root with
`/usr/bin/python3`, after `scripts/build`. Unless a section says otherwise, security is on, the store answers in 50 to
300 ms and fails 1% of requests, and every result is restored and compared. The machines are virtual, on AMD EPYC with
4 GiB of memory a core, and share their hosts: trust ratios more than figures.

A figure that names no commit is of the build of its time, which was not recorded: 0.2.0 (`619139f`) or shortly before for most, 0.4.0 for the second site and the 2,000 groups, and 0.6.0 for `bench.bases` and `bench.rechecks`.
Only writes, reduction and restores were timed for 0.3.0: [another page](../cost-of-correctness.md) has what its fixes cost. Since 0.4.0 each write is also synced on the primary, and block devices are read past the page cache.

| | |
| --- | --- |
| [The write path](write-path.md) | Commits, large writes, reads and steady load |
| [Reduction](reduction.md) | Host bytes for each uploaded byte, and the index |
| [A whole estate](estate.md) | Up to 120 nodes on separate machines, and 2,000 groups |
| [Failures](failures.md) | The check of the promises, how long writes wait, and hosts that restart |
| [Failover](failover.md) | What each kind of fault costs a write, with and without etcd's leader |
| [The nightly burst](burst.md) | Lag, slowed hosts and gaps |
| [Getting data back](recovery.md) | The first read, restores and rollbacks |
| [A second site](second-site.md) | A standby's lag and downloads, failing over and failing back |
| [Collection](collection.md) | What the store holds, and what collecting costs |
| [The store's bill](bill.md) | Commits and requests, beside `varve plan` |
| [Noticing trouble](attention.md) | How soon the console and the alerts show it, and false alerts of encryption |
| [Every feature](features.md) | Each command on a small and a large estate |
