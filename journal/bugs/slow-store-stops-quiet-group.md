# A slow store stopped a quiet group

Found by the models that develop Varve.

## How it showed

60 groups wrote 0.5 MB/s each to a store that took 4 MB/s. A group that wrote 20 KB/s then waited for over 30 s, with all the others.

## Cause

No group was held under a floor of 1 MB/s, so none of the 60 was slowed at all. The journals ran into the stop at 94.5% within 5 s. The nodes had begun 157 MB of packs, which shared the link and all arrived some 40 s later.

## Options

| Option | |
| --- | --- |
| Begin fewer packs on a link that is not yet known | It shortens the stop, but a store that is down frees nothing either. Not tried |
| No floor | In an outage the limit falls to nothing at 92%, and the rest of the journal is meant for quiet groups |
| **Lower the floor when many groups lean on it** | They share, fairly, a rate that would use up the room below the stop in 25 s, so they approach it ever more slowly |

With up to four such groups the floor is as it was. Groups are counted by their recent peaks: one that is held to 10 KB/s writes 192 KiB every 19 s, and looks idle in between.
Only the leader's own journal lowers the floor, so the protocol is unchanged.

## Test and cost

`Throttle.ManyBusyGroupsDoNotStopAQuietOne`. On the real programs, in one run of 90 s, the quiet group's longest wait was 1 s. The journals were at 91% when the first packs arrived. Later they still touched the stop for a moment.

Many groups that each write under 1 MB/s are now slowed before their journals are full, where they used to run on and then stop.
