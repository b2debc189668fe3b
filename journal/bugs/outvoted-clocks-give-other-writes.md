# Outvoted clocks give other writes

**Found by** a model tester. **State:** a [limit](#checked-by-a-model-reader).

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

## Checked by a model reader

**It holds, and is now a limit.** The second history is the first, shifted by 5 s, and has one wrong clock, which the fault model says is survived. Refusing both would cost every cluster with one host its times whenever that host's clock is off.
The clock of the machine that restores adds nothing: it may be that host, or share either time server.

The same shift covers hosts that are outvoted by other hosts, and several that lead by under 500 ms. There the twin is a wrong time server of the hosts', and the bar only chooses which twin loses.
Machines that share one host's credentials count as one, and the manual says to give each its own. The limit names these too.
