# A position names one thing

## The problem

Users restore by position. After a recovery from disks positions jumped by 2³² from the last that was known. A model tester lost a site whose own jump had not shipped, and adopted its bucket.
The adopter made the same jump from the same place, and a position that the lost site had printed restored the adopter's writes, with exit 0.

## Options

| Option | Verdict |
| --- | --- |
| A larger jump for adoptions | Two adoptions of the same shipped state land together |
| A band of positions for each era | Needs no clock. But a bucket or a whole site that goes back has the same era twice, and 2⁵³ has room for few bands |
| A random jump | A collision is only unlikely, and likelier the longer the new log grows |
| The time, but always at least 2³² further | That is 71 minutes, so within those of the last jump it is the old rule again |
| **The time in microseconds** | Built. It is the one count that does not go back with the state. It stays under 2⁵³, which JavaScript needs, until the year 2255 |

A log grows by far less than a record a microsecond, so all that an earlier history used lies below the present time. If the time is not beyond the log's end and etcd's note, the jump is 2³² as before. So within one cluster nothing rests on a clock.
If a lost site's clocks were fast by an hour, its positions lie 3.6 billion records ahead of the adopter's. Starting over keeps its log, and so needs no jump.

A group that is deleted and made again still counts from 1. Beginning every log at the time would give all positions 16 digits.

## What failed

21 of 65 seeds then shipped nothing. The batcher takes positions for records when it sizes a backlog, and cuts backlogs by age, to the microsecond. Of so large a one, no cut fitted a batch. It now counts at most 2³² records.

## Test and cost

`Recovery.AnAdopterUsesNoPositionThatAnEarlierSiteDid`. After a jump a position has 16 digits where it had 10, and takes 3 more bytes where it is stored as a varint.
