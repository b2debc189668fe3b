# Rare cases of placement

The full rules behind [the design page](../../docs/design/placement.md), as they stand in release 0.6.0. That page defines the words.

## Where a log goes

| Situation | Where |
| --- | --- |
| A new group | To the least loaded of twelve nodes picked at random, and to the least loaded of that one's partners |
| A node is lost, drained or slow | All its logs choose at once, and must not all pick the same node. So each draws a follower from such a sample, with odds in proportion to spare room |
| A log has been outside the copysets for 30 s, and there are more groups than copysets | Its follower moves to a partner of its leader, if one stays under 1.2 times the mean load. An overloaded cluster puts that off. A log that `varve group move` placed is left until its next epoch |
| Copies share a zone, and another zone is up | One moves there, within about 5 s |
| A node is 8% over the mean, in bytes journalled or in bytes led | Every few seconds, each leader compares a sample of nodes. It makes the one move of its own logs that evens them out most: a follower moves, the leader moves, or the two swap |
| A journal is over a quarter full, and for 10 s is 15 percentage points fuller than the median of the others | Its node gives a log that it leads, of about a fifth of its load, to an emptier node (`shedding.h`). Another goes for each 5 points more, or each 30 s while the journal is over 77% full. A log that is most of the load stays |
| The store is down, and a journal is over half full and 3 percentage points over the mean | Every few seconds two fifths of its load move to emptier journals, so that all fill together (`levelling.h`) |
