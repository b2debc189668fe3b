# The nightly burst

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.night CASE`, on 8 cores: four nodes and an 8 MB/s uplink, a fiftieth of the full estate's. Hosts write 1.5 times the uplink, and
7.5 times for 90 s, of data that reduces 4:1. A node is killed in the burst, for good. Each case ran three times, at `027693f`,
and the full night once, on 4 cores.

| Case | | Figure | Goal |
| --- | --- | --- | --- |
| `ample`: journals as `varve plan` says | Groups slowed | None | None |
| | Slowest write, which is in the failover; p99 | 70 to 140 ms; 4 to 5 ms | |
| | Uplink busy during the backlog | 97.2 to 97.5% | 95% |
| | Peak lag | 89 to 90 s | Within 15% of the planned 94 s |
| | Forecast over the real time to drain, median | 1.3 to 1.4 | |
| `ample --uplink 0.75 --burst 1200`: the full 20 minutes | Groups slowed | None | None |
| | Slowest write, which is in the failover; p99 | 129 ms; 5 ms | |
| | Uplink busy during the backlog | 99.8% | 95% |
| | Peak lag | 1,082 s | Within 15% of the planned 1,065 s |
| | Forecast over the real time to drain, median | 0.97 | |
| `slow`: a quarter of the planned journals | Gaps | None | None |
| | What loud groups got of the drain rate | 104%, 104%, 113% | 90% |
| | Longest wait of a loud write | 0.9 s | |
| | p99 of a quiet group meanwhile | 3.5, 3.9, 5.0 ms | 20 ms |
| `gap`: a quarter, with `--max-stall 5s` | Longest wait of a write | 5.1 s | 6 s |
| | Gaps that opened without a stall | 0 of 17 | 0 |
| | Slowest gap, over the time that its bytes need | 0.27, 0.40, 0.42 | 1.5 |
| | 3,000 random moments | 2,566 exact, 434 refused inside a gap | None wrong |

The backlog lasts from the first lag over 20 s to the last. The forecast takes about half a minute to forget the burst, so it runs high in
a short night. Loud groups can get more than drains because the journals go on filling while the hosts slow down. The plot is of the run with
the worst quiet p99.

![The `slow` night: hosts' rate, the uplink, the journals, lag and write waits over time](../../docs/night.png)

## The reported lag

`-m bench.lag` kills every node at 25 random moments, and restores four groups from the store alone. None of the 100 restores was older
than the lag last reported allowed. No report of a healthy cluster was unknown. In the five rounds that measure it, none was too high by
as much as a quarter of a second (goal: 5 s).
