# Outvoted clocks give other writes

**Found by** a model tester. **State:** fixed in part.

## How it showed

The nodes and the store share a time server that is 5 s fast, and the hosts are right. A time by the right clocks restores with exit 0 and no warning, and lacks seconds of writes that were acknowledged before it. The nodes have read the hosts' clocks all along.

## Cause

By reading: `stored/format/clock_readings.cc` doubts the nodes only if both the store and the hosts are against them.

## Fix

Two or more hosts that agree on a lead of over 500 ms, and are most of those that the leader hears, now dispute its time whatever the store shows. The log notes that as it does any dispute, so nothing new is stored.
The times are refused from the start of the lead, and are served again if the hosts come over to nodes that have not moved. The dispute outlasts a host that falls silent.

The price: if it is the hosts that share a wrong time server, their times are refused until it is mended, and for good if the leader changes first. Bookmarks, positions and `latest` work.

A leader that hears only one host asks up to 32 nodes how theirs vote, at most once in 10 s, and only while its own shows such a lead. Hosts whose bounds allow both times have no vote.
Sending every node's hosts in each ping would have cost bytes with right clocks too.

## Why no design could mend the rest

Left is a cluster that hears only one host. Hosts are told apart by their credentials, and the case's three splitters have one.

In one history the nodes and the store are 5 s fast. In the other they are right, that host is 5 s slow, and everything happens 5 s later. Every clock shows the same at every event, so all messages and disks are equal.
The second is one wrong clock, which must cost no time (`StoreClock.ClearsATimeThatOnlyAWrongHostDisputes`). So the same time is served in the first.

## Test

`StoreClock.DoesNotOutvoteSeveralHosts`, `StoreClock.DoesNotOutvoteHostsThatWriteToDifferentLeaders`, and `tests/known_issues/fixed/several-hosts-clocks-are-outvoted.py`. `tests/known_issues/wrong/outvoted-clocks-give-other-writes.py` has one host, and is expected to fail.
