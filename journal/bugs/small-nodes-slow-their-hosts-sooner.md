# Small nodes slow their hosts sooner than 0.5.0 did

**Found by** `bench.floor`, at `86d7bab3`. **State:** open, and not traced.

Six nodes of three cores, with journals of 1 GiB, took 600 MB/s for 15 s. In two runs of three p99 was 661 and 1,200 ms, where 0.5.0 had at most 54. [The runs](../nothing-in-the-loops-way.md#why-p99-reached-a-second) show that the journals filled, and that the hosts were slowed on purpose. With 2 GiB they were not.

In [the burst](../burst-benchmark.md#the-set-for-060) the link was also idle for longer than under 0.5.0. A later set put that down to the last batch's wait, but had no run of 0.5.0 beside it. Shipping may begin or end later than it did. The suspects are the wait of up to 3 s for longer turns (`cdcb2b7a`), and sorting text while a node seems calm (`3e828332`). Keeping reduction off the loop's core is not it, since the runs were worse without.

## The next step

Run the same job with each of those two undone, and print the steady rate.
