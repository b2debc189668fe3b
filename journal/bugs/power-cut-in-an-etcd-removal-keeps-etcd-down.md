# A power cut in the midst of `etcd remove` keeps etcd down, though every machine returns

Found by a model tester.

## How it showed

A run of random changes of members, with power cuts, stopped for good. One of three members was being moved: the fourth was up, and `etcd remove` had marked
the old one `leaving`. The command need not die with the machines: any later power cut will do, until it is run again. All four members then started on their own disks.
After 60 s there was no quorum, so the removal could not be finished. One log said "a member is missing or frozen", and advised `start-without-missing`, though none was missing.
The case showed it in four runs of four, and not when the power was cut before the removal.

## Cause

By reading: `remove` in `src/cli/etcd_members.cc` changes Varve's list before Raft's. `MemberList::voters` leaves a leaving member out, so `Conference` (`src/node/etcd/conference.cc`)
counts three where Raft has four. `choose_etcd_move` in `start_rule.cc` starts a bare majority, two, and Raft needs three. The leaving member never starts, and the stalest waits for an operator.

## Fix

A member that is leaving or invited counts in a start if the running voters say that Raft has it. Such a start takes 5 s longer. See [the decision](../etcd-voters.md).

## Tests

`EtcdRule.AMemberThatTheRunningOnesCountHelpsToMakeTheirQuorum`.
The first case is `tests/known_issues/fixed/power-cut-in-an-etcd-removal-keeps-etcd-down.py`.
