# Large writes deadlocked two logs, and livelocked on slow links

Found by a model in the first check of 0.2.0. The second half had the name `slow-link-livelocks-epoch-changes`. **State:** fixed in part.

## How it showed

Two groups on two journals of 64 MiB each got a write of 32 MiB, and neither was ever answered. On links of 100 Mbit/s, six such writes kept the links full for minutes.

## Room

Each leader put its own write into its own journal, and then had no room for the other's. A record that is sequenced cannot be taken back, and one that is not committed cannot be shipped.

| Option | Verdict |
| --- | --- |
| A higher least size for journals | Thirty groups do the same to 1 GiB |
| Let a journal overrun its size by one write | The disk may not have it, and three copies need more than one |
| Feed the copies one after another, in the order of their names | A copy that refuses counts as stuck, and the change of epoch then gives the write to all new copies at once |
| A leader leaves room for one write of another | A journal of 64 MiB would never take one of its own |
| Get the room on every copy before the write is sequenced | Built (`room_keeper.h`) |

The copies are asked in the order of their names, and a leader that is refused gives back what it got. Asking only in journals that are nearly half full was rejected: three leaders with three copies each can all see empty journals.

## Time

A copy that is 1.2 s behind is replaced, which sends the write again. That had 3 s, so it was begun again for ever. A leader's 5 s for a copy, and a splitter's 8 s for a leader, did the same on slower links.

| Option | Verdict |
| --- | --- |
| A limit that grows with the size | It must assume a rate, and any number of groups share the link |
| Double the limit after each failure | Ends, but the failed tries take most of the link |
| A copy is not late while bytes move | A link that trickles would keep its log for minutes, beside a fast node |
| Count only the time since bytes last moved | Built (`crawl.h`), for every call and for both kinds of link |

Only a backlog of over 4 MiB that has been on its way for 500 ms counts. Otherwise a busy lane would keep a hung call alive for ever.

## Tests

`LargeWrites.TwoLogsDoNotTakeEachOthersRoom`, `test_a_write_that_crawls_is_not_begun_again_for_ever` and `test_six_large_writes_do_not_crowd_each_other_out_of_slow_links`. The next two of `LargeWrites` pass without the fix, and show that three rivals for room do not block each other.

## Cost

A write of over 2 MiB, and of over 1/4,096 of a journal, waits for one more round trip to each copy. On the slow links the six writes take under 23 s and 220 MB on each link, of which 134 MB are needed: the log still moves once, and a splitter that
hears nothing for 8 s still sends again.

## Dozens of smaller writes

Writes of up to 2 MiB get no room beforehand, and 48 groups that wrote at one instant filled two journals of 16 MiB in the same way.

| Option | Verdict |
| --- | --- |
| Get room for every write over 1/4,096 of a journal | A round trip for each 16 KiB on a journal of 64 MiB, one write at a time. And a log may have 2 MiB of yet smaller ones under way |
| **A node's logs together keep at most a quarter of its journal in such uncommitted records** | Built. It needs no message |

With two copies, what a follower has stored is committed. So three quarters of each journal are left for what can be shipped. `LargeWrites.NorDoDozensOfLogsWithSmallerOnes` tests two copies and three.
On a small journal, many logs that wait for one dead node now hold up the other logs of their leader until they have failed over: eight of them on 64 MiB, and over a hundred on 1 GiB.

## What is left

By reading, and with no test: a failover copies its tail without asking first. And with three copies, a journal can hold the records of more than two other leaders that each wait for their third.

The second was tried in the simulated world, with three seeds each, and did not show: 72 logs of nine leaders on the tests' usual journals, and 36 of twelve on 16 MiB. Nearly all had their other two copies on the same two nodes, and each got 2 MiB at one instant. The links there treat both nodes alike, so they may simply have taken the same records. Nothing was changed.
