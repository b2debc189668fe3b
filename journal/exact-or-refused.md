# Exact or refused

## The problem

A restore had three outcomes: exact, refused, and exit code 0 with one of seven warnings. Model testers showed restores of the third kind that were torn across hosts, or lay inside a bypass.
Most warnings were on sound moments, so nobody could act on them. Simply refusing them all would have been worse: a dead host would have had no `latest`, and a power cut would have cost hours of points for good.

## The decision

`resolve_point` refuses every doubtful moment. It judges by a *view* of the log's state (`stored/format/doubts.h`), in which doubts are obstacles like gaps. So the nearest points, `latest`, the standby, `bisect`,
the lag, the list of restorable times and retention all follow from the code that was there. `--unproven` chooses another view, which has only the gaps.

Then each warning was either proved away or made a refusal:

| The warning | Now |
| --- | --- |
| A silent host | Each check promises 2 s without a bypass. Later moments are refused, and `latest` is dated at the last word |
| A recheck after a power cut | Refused while it runs, and exact once it has compared every byte |
| A failover beside a silent copy | The reader waits for the vouches |
| etcd is down | Exact once every splitter has spoken after the moment |
| An unchecked disk | Exact until something unchecked is read or copied, and throughout if a restore or a standby had verified the disk |
| No leader | No warning if etcd's note was read. Otherwise the warning about another program's write |
| A host that was given up, or a `gap` host's silence | Refused |
| An unconfirmed time | Refused as a time |

## Options that were rejected, by reading

- **Wait for every splitter to speak after the moment.** That adds up to a second to each `serve`, and a catalogue would always end in doubt. The promise gives the same proof beforehand, since a bypass already waits 2 s.
- **Count the silence from a record's arrival.** A record that had waited in a socket hid the bypass.
- **Call a blackout's whole stretch exact after its recheck.** A write that the journals and the host have both lost would then be missing from a time with no sign. It could only lie between the log's last record and the restart, so those times stay refused. They hold no saved write.
- **Check each range of a new disk before it is read.** Every moment would be exact, but the application's reads would wait for the store.
- **Refuse a bookmark's creation during a silence.** The host usually returns, and the bookmark is then exact.
- **Make `--unproven` need `give-up`.** That is two consents for one act, and there is no `give-up` without a cluster.

## An earlier point

A refusal named the nearest points, but a script or a restore of many groups had no way on. `--or-earlier` lets the usual rule refuse first, finds the last point before, and has the same rule
judge that one as a record. So it adds no second verdict on what is exact. Rejected, by reading:

- **Take the earlier point by default.** A restore would then lack writes that were asked for, with exit 0.
- **Count `-15m` back by the labels.** Across a step forward, that lands later than 15 minutes ago. A stretch that the clocks cannot place counts as no time, which can only err backwards.
- **Serve ranges of an image with it.** A doubt can be settled between two ranges, and they would add up to a torn image.

## What it costs

- After a power cut of everything, `latest` is held back, and the lag grows, until the hosts have compared their disks.
- A restored device, or an image on a file system without extended attributes, has no mark. Once its application reads it, its moments wait for the check.
- A check that fails still takes all of its moments into a gap, also those that were served as exact.
