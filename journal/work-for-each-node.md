# Work for each node, not for each group

## The problem

The design's target is 2,000 groups and 24,000 volumes, and no run had reached it. By reading, several parts did work for each group or volume
that a node or host could do once. `-m bench.large_estate` measures them, on 12 nodes on one machine, with files in memory.

Each column is one run. The last had 10 cores to itself. The others shared a machine with a load of 90 to 260, which was highest for "2,000, before".
So trust their counts more than their times.

| Groups × volumes in each | 200 × 12, before | after | 2,000 × 1, before | after | 2,000 × 12, after | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `status`, s | 0.47 | 0.40 | 1.70 | 0.41 | 0.62 | 1 |
| `status --json` | 0.93 | 0.54 | 3.55 | 0.83 | **1.44** | 1 |
| A scrape | 0.22 | 0.20 | 0.91 | 0.33 | 0.51 | 1 |
| `report`, of one day | 0.38 | 0.32 | 1.19 | | | |
| `report`, of 400 days | | | | 0.80 | 0.79 | 1 |
| An idle node, % of a core | 10.4 | 7.5 | 11.7 | 10.7 | **21** | 5 |
| Busy: requests to etcd a second | 327 | 243 | 1,490 | 481 | 420 | Twice those of 200 |
| Busy: requests to the store | 165 | 159 | 1,173 | 1,751 | **1,585** | The same |
| Worst lag, s | 14 | 13 | 29 | 24 | 23 | 30 |

Requests were counted for 20 s, about one wave of commits, so they are rough. Nothing changed what a commit asks of the store.
The 400 days are copies of one day's sums. "200, after" still had the first form of shared reads, below. Hosts have 500 volumes in the last three columns.

## The protection record

A day was one value of about 300 bytes for each group, and `report` read all 400: 240 MB at 2,000 groups. Compression alone would leave 38 million
entries to decode. So each day now has a second value with its sums, under 8 bytes for each group, and a report reads the minutes of only its two
end days. A keeper holds only the present hour in memory, and merges it off the event loop. This alone gives the row of 400 days.

## Surveys

A survey located each group, and made three or four calls for it. Now each question goes once to each node (`node/log/each_log.h`).
A node leaves out any group that takes over a second, and only those are asked one by one. A cache of the keepers' last survey would be
quicker still, but `status` would then show the past. This gives the rows of `status` and the scrape. `--json` still asks for each group's stored history.

## Requests to etcd

One transaction for all of a node's groups would tie their fates together. Instead the client nests transactions that wait at the same time in one
request, where each has its own conditions and outcome. The protocols are as they were, so a test against a real etcd covers this, and the simulator
does not. Nothing waits for company: a lone call goes at once. This gives the row of etcd.

Reads first went as a transaction that only reads. That passed every test on 3.4.23, but etcd 3.5.0 to 3.5.6 crashes if its client leaves
meanwhile (etcd's reports 14110 and 14891), and ours leaves whenever it races members. So three or more keys go in a nested transaction, which takes
etcd's log, and fewer go as plain reads. No 3.5 was run.

## News of gaps

A leader made a call for each group with an unshipped gap, to each node, every 5 s. It now makes one to each node. That was not measured.

## Idle hosts and nodes

The guess was that the record which each volume logs every second was the cost. The profiles were flat, and their largest part was waking up:
a host with 60 volumes switched context 800 times a second, mostly to hand a `statx` or a small write to a thread. Now:

- Such calls of one turn run on one thread (`base/runtime/short_jobs.h`), and are spread after 20 ms if one is stuck.
- A host's reports fall on one beat, and a group's polls end together.
- Three loops of each volume look less often, and timers of 150 ms or more may ring a 32nd late, with their neighbours.

These were measured only together. Switches fell to 150 a second. The host's CPU fell from 2.4% to 1.6% in one pair of runs, and stayed at 2.0% in another, and
at 9% with 500 volumes. The target of 1% was not shown. In the full run, 500 volumes took 6 to 8%.

## What is left

| | Why |
| --- | --- |
| About 17 requests to the store for each commit | Only a catalogue for each node would meet the target, and that is a new format with new proofs. Sharing the reads of stamps, labels and packs would save about a third, but would move apart reads that the proof of the bucket wants side by side |
| An idle node | It has 4,000 records, 4,000 heartbeats and 1,000 polls a second. Their pace bounds how soon a loss or a dead host is known, so it stayed. Looking over all logs, in `Supervisor` and `LogNotes`, is about a sixth |
| Every node watches all placements | A change already costs only its own group, and it did not show in the profiles |
| Collection at 12 million packs | Not measured. The table has 24 bytes for each pack, or 290 MB, and more for bases |
