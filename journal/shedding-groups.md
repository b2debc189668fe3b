# A node whose journal fills first gives groups away

The balancer evened out bytes a second. But a GB of PostgreSQL cost a node 11 s of CPU, and one of rotated logs 45. So in a burst one node falls behind
while the rates are equal, and its hosts are slowed while other journals stand empty.

The test has three simulated nodes that each lead four groups, at 1.2 MB/s in all. One ships 0.7 MB/s at most. It runs for 500 s.

| Design | Moves | Outcome |
| --- | --- | --- |
| Rates alone, as before | 0 | The journal stays 88% full, and writes wait 0.4 s |
| Shed, but let the balancer go on as before | 23 | It never settles: the node looks idle, and gets the groups back |
| Shed and get none back, with a move whenever the journal is ahead | 9 | It settles, but goes on shedding while the backlog is already falling |
| **The same, with a further move only when it has drawn 5 points further ahead** | 5 | It settles under half full, and no write waits 0.1 s |

One of those five was made by a node that only followed the slow one's groups. Its journal was filling too, and fullness does not say whose fault that is.

We did not weigh groups by their CPU. Fullness also covers a smaller journal and a slower disk or link, and needs no new message. But it acts late:
a journal of 700 GB holds 175 GB before anything moves.

Each node remembers for itself which others were ahead, from its samples of twelve. One that has just started, or that led nothing busy meanwhile, may hand a group back.
For those 30 minutes the rates may stay uneven. The thresholds were not tuned, and this has not been timed on real nodes.
