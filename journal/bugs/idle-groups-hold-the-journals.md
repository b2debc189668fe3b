# Idle groups held the journals

Found by the developers, who are models, while they traced an unexplained 39 MB/s and a wait of 49 s in a benchmark.

## How it showed

With 300 idle groups and one that wrote 12 MB/s, the journals were 94.6% full with no backlog, and writes waited for 35 s.

## The cause

An idle group's log still gets a check from its splitter every second. Its commits come a minute apart, or more with many groups, however full the
journal is. Groups share segments, and one unreleased record holds a whole one.

## Options

| Option | Verdict |
| --- | --- |
| Commit every idle group every few seconds while a journal is filling | In a long burst, thousands of idle groups would take the uplink that the backlog needs, and free nothing |
| Derive the period from the journal's write rate | The rate is zero once hosts are stopped, and leaves out the padding of small batches |
| Release checks and ticks without shipping them | The store's state must follow from the records that it has |
| Commit once a filling journal has taken an eighth of its size since the group's last release | Built |

Nodes report how many times their size they have taken, so the leader knows this of its followers too. A journal that is stalled takes
nothing, so a group then commits once and no more. The same rule cuts short the pause between a quiet group's commits, which followed only from
what its own leader leads. Records of an earlier epoch may be on nodes that the leader does not ping, so those are shipped after 10 s in any case.

## Test

`JournalRoom.IdleGroupsDoNotHoldIt`: without the fix a write waits 50 s of simulated time, and with it under 0.5 s.

## Cost

While a journal is over a quarter full, each idle group on it commits eight times for each journalful, and at most once a second. One more field in a node's health.
