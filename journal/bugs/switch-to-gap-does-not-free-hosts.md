# Changing to `gap` freed no host that was waiting

The first check by model testers found it. A splitter may go alone only once the log has saved its vouch, and both that and the news of the policy queued behind the waiting write.

A splitter whose write has waited 2 s now asks for the policy. Once that allows it, it attaches anew, which vouches before it sends any write. Letting a vouch overtake writes would have broken the order of write ids. Going alone first would let the log serve moments that lack acknowledged writes.
It costs one call every 2 s for each stalled volume.

While no leader answers at all, the host still waited. The log does not know that this host may go alone, so a later leader would serve the moments of its silence as exact, without those writes. Only a saved vouch tells it, and nothing can be saved.

`Stalling.AChangeOfPolicyFreesAWriteThatWaits` shows it.

## A vouch that etcd saves

Every exact moment passes through [etcd](../etcds-note.md), so etcd can stand in for the log. The rule stays: a splitter goes alone only once its vouch is saved. A write that has waited for `max_stall` now has
any node save the vouch in the placement. No note of that epoch counts from then on, and the next epoch's snapshot has the vouch.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who marks the placement? | The change of policy, as we first planned; the splitter | The splitter. A healthy group pays nothing for a change. And a node's word from its mirror may be stale, while a transaction is not |
| Up to when does it vouch? | The last time that the splitter heard; the log's end; etcd's note | The later of the first and the last. A leader that is only cut off goes on, so its log's end is too late. The first alone would take back moments that were exact |
| How does a live leader take it up? | A snapshot in its epoch; a new epoch with a new `Leader` | The second. Full journals take no snapshot, but have room for an epoch. And a reader that holds the older state is told to ask again |
| Records between the vouch and that epoch | Ship them as they are; add the vouch to the catalogue | The second, or the store alone would call them exact for a while. If the session ended among them, they are a gap |

It adds about 130 lines, and costs an epoch each time that a host is freed. `SwitchToGap.*` shows it.

## A second reading

It found one way to a wrong exact moment. The host vouches in etcd, and then stops cleanly at a leader that has heard of neither the vouch nor the policy. The next epoch gave the vouch only to attached volumes, while the host's note let it start alone.
A vouch now holds for as long as its session is the volume's last. `NotedVouches.ASplitterThatStopsInTheOldEpochIsStillAwaited` failed before that.

`models/vouch.pml` has the rule (1.6 million states), and fails with each of seven planted bugs, this one among them. It leaves out a vouch that takes going alone back. Two more `NotedVouches` tests force a later note of the old epoch,
and a catalogue that ends in it. The simulator now changes a policy to `gap` while no host reaches the leader.

## What is left

A vouch that takes going alone back may be unsaved when the leader is lost. It could be saved after the one in etcd, and undo it. Such a splitter has to attach anew, as above, and so needs a leader.
It sends that vouch after a change to `slow`, and after a recovery. `KnownIssue.SwitchToGapDoesNotFreeAHostThatHasJustPromisedToStay` shows the wait.
A fix would have the log ignore vouches up to a write id, which the one in etcd would name.

## A leader on an island

A model tester cut a log's two nodes off from everything but the operator. The host vouched in etcd and wrote alone, and that leader went on serving moments without its writes, as unproven.
A reader whose leader has no etcd now asks the other nodes for such vouches, and refuses what comes after one. If it reaches no node that has etcd, only the warning is left.

In that partition, `varve group set` also gave up in 3 of 9 calls, after waiting for the two nodes without etcd. After each failure it took whichever node answered a ping first.
A node whose call took a second to fail now comes last for 30 s, and so does one that says that it lacks etcd (`ClusterClient.ACallLeavesNodesThatAnswerPingsAndLackEtcd`).

## A gap that reached back past the vouch

Seed 473 at `66565bc5` said that a moment "was a point, and is none any more". A failover had cast doubt on a silent host of a `slow` group at 2.2 s, so later moments were served as unproven.
The host then vouched in etcd up to 10.9 s, and wrote alone. Its gap began at 2.2 s, though the log lacked nothing.

Writing alone sets `found_loss`, which takes the gap back to the start of any doubt, as it must for a host that was given up. That had cost nothing, since the vouch that allows going alone also ended the doubt. One in etcd does not.

| Option | |
| --- | --- |
| The vouch in etcd ends the doubt, or moves its start | Nobody has compared it with the log. A loss that is found later would no longer reach back |
| The log keeps `found_loss` from reaching past a vouch | The flag also stands for a real loss, and a host that was given up has a vouch later than its going alone |
| Excuse it in the judge | The manual lets only a finding turn unproven moments into a gap |
| **The splitter repeats that vouch in the log, before its lapse** | It has just compared the log with what it acknowledged. The log already handles a vouch that was long on its way |

It adds about 25 lines, and nothing stored changes. `SwitchToGap.GoingAloneInDoubtTakesBackNoMomentFromBeforeTheVouch` fails without it.
If the splitter restarts before it returns, or its host is given up, the gap still begins where the doubt did. That refuses moments which were unproven, and none that was exact.

## A vouch that was taken up too soon for a reader

Seed 3139 at `b847d49c` restored a wrong moment as exact. A leader had been cut off for 15 s, while three hosts vouched in etcd and wrote alone. They then attached to its old epoch, which dated their gap by their return.
It gave a reader that state, without etcd's note. The reader asked the other nodes for new vouches, but the next epoch had opened just before, and taken them up. So none was new.

The reader now names its state's position, and hears of each vouch that the log took up later. The seed passes with the same faults. `NotedVouches.AReaderOfTheOldEpochHearsOfOneThatHasBeenTakenUp` has the rule. The placement forgets a vouch only in a later change of epoch, once it has been shipped.

**Wrong guess:** that the next epoch lacked the gap. It had it.
