# The write path's trade-offs, on separate machines

[write-path.md](write-path.md) settled these on one machine, where the network costs nothing but CPU.

Commit 346efdb has them behind switches. Three nodes of 8 cores, and three hosts of 4 cores that each wrote one group of four volumes, all
at the same time. Each setting had three fresh clusters, in turn, and 3 s for each job. Every result that is given was restored and compared.

The network is tunnelled. Two round trips take about 2 ms, and some pairs of machines carry only 65 to 75 MB/s, with BBR or with CUBIC.
A group's place decides whether it meets such a pair, so the table sorts the nine results of each setting by that.

| MB/s | 8 KiB skewed | 256 KiB | The estate's mix of sizes, depth 4 | Results |
| --- | --- | --- | --- | --- |
| *Over a narrow path* | | | | |
| Through the leader, without LZ4 | 61 to 70 | 66 to 75 | 55 to 68 | 6 |
| **Through the leader, with LZ4** | 94 to 117 | 129 to 150 | 90 to 124 | 6 |
| The splitter sends to both, with LZ4 | 99 to 121 | 127 to 149 | 91 to 133 | 4 |
| *Over a wide path* | | | | |
| Through the leader, without LZ4 | 138 to 175 | 258 to 312 | 110 to 126 | 3 |
| **Through the leader, with LZ4** | 117 to 186 | 309 to 449 | 115 to 165 | 3 |
| The splitter sends to both, with LZ4 | 123, 164 | 363, 461 | 129, 138 | 2 |

**LZ4** pays more here than on one machine: it nearly doubles what a narrow path carries. The splitter's CPU for a GB stayed within the noise, as it
has half as much to encrypt and send.

**Sending to both** gained nothing. A lone 4 KiB write took 2.1 to 3.8 ms at p50, against 1.7 to 4.4 through the leader: the leader's order still has to reach the
follower, so no hop is saved. On each host, the splitter's CPU for a GB was mostly a tenth to a third higher. Three of its nine
results are missing, because the prototype did not finish in the time allowed.
