# Clocks that were wrong from a restart mislabelled history

Found by a model tester of the core.

## How it showed

Nodes booted with clocks ten minutes ahead, and were corrected. A time in between restored without a write that was saved 4 s before it.

## The cause

The step forward happened while every node was down, so nobody saw it. The step back refused only the times that it stepped over. What a node knew of steps was in its memory alone.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse each outage's times | Nearly all outages have right clocks, and the times after it would still be wrong |
| After any step, refuse all back to the last restart | One bad answer from a time server would cost months |
| Never lift a refusal | A minute in 1970 would cost all of history |
| The log notes the last step and the last restart, and a step looks back a day | Built (`mistiming.h`) |

The clock is taken to be right now. A step refuses the times back to a restart of every copy, or an opposite step, within the last day. A step that undoes the last one
puts back the refusals from before that one, and adds the spell between. The note now goes before the first record with the new time, so no log ends between the two.

The first version dated a step by the next record. In an idle log that was 30 s late, which an existing test caught.

## Tests

`Log.ClocksThatWereWrongSinceARestartAreRefusedOnceTheyAreMended`, for four errors. The lifting of refusals proved unsound, and [another rule](clocks-wrong-in-two-steps-mislabel-history.md) has replaced it.

## Cost

Two fields in `GroupState`. A lasting step of over a second within a day of a power cut refuses the times since, though not bookmarks or `latest`.

## The second fix: witnesses from outside

That left clocks that were wrong for over a day, or that one restart put wrong and another mended. Inside the cluster there is no evidence of either. A spell between two restarts gives the same records
as right clocks with outages of other lengths. Outside it there is some: the `Date` of the store's answers, and the hosts' clocks.

| Option | |
| --- | --- |
| Set the cluster's time by the store's | One wrong clock would mislabel every group |
| Refuse times while the two differ | One wrong clock would refuse them all |
| Refuse a spell in which they differed, once they agree again | A store that is wrong for months, and then mended, would cost those months |
| The same, if they came to agree across a restart | The store may stand in the same room, and have been mended by the same power cut. One wrong clock is likelier than most of the nodes' |
| **The same, if it is the cluster's clock that has moved** | Built. A step that a leader saw proves that. Across a new epoch it takes a second witness: a host whose last check showed the store's time |

The log notes when the two part by over 4 s, dated from the last upset, and when they are within 2 s again. Nothing expires, so the spell may be of any length. The rule also covers what two other fixes left:
[a group that is made in a spell](group-made-under-slow-clocks-gives-later-writes.md), and [an epoch that was not taken for a restart](slow-clocks-mended-by-two-reboots-give-later-writes.md).

No request is made for it. A store whose clock has jumped has no say for 30 s, so one whose servers disagree adds no records. The lab's store sent no `Date`, and does now.

The `StoreClock` tests run real nodes through both kinds of spell, and through wrong stores and hosts that must refuse nothing. `Mistiming.TheStoresClockShowsASpellOfOverADay` has the long one.
It costs a field in `GroupState`, one in each volume's state, and the host's time in each check.

## What that left

- An error of under about 5 s, since a `Date` has whole seconds.
- A spell in which the store's clock was wrong too, or the store was never reached. One that reboots ended also needs a host that ran, with a right clock. Without those, each observation is the same as with right nodes and one other clock that is wrong.
- The times of a spell are refused only once it has ended, and the store has answered.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. The store and the hosts together now outvote the nodes, from 2 s of error on, while the spell lasts and however long it is. That had been rejected because a refusal was for good.

What is left is a limit. Take nodes that are wrong by E from a start to a stop, with a store that is wrong by E too, and right hosts. Every reading is the same as with right nodes, a right store and hosts that are off by -E, and one wrong clock must cost no time. So no design can refuse the one and serve the other. The same holds with the store and the hosts swapped.

Tested by `StoreClock.AndAHostsRefuseASpellOfEveryNodeWhileItLasts`.

## A second model's reading

The limit is accepted for most nodes that are wrong together with the store or the hosts. Those readings are the ones of a single wrong clock.

It is not accepted for an error of under 2 s beside a right store and right hosts, so the row stays open for that. One `Date` has whole seconds, but each answer bounds the store's clock from both sides, and many answers narrow that to about a round trip. The hosts show 0.5 s already. The known-issue case of this name shows it with 1 s.

## Errors of under 2 s

Both outside clocks are now [bounded to a round trip](../confirmed-labels.md#small-errors-of-most-nodes), and dispute the nodes' time if they prove the same lead. Tested by `StoreClock.AndAHostsShowASmallErrorBetweenTwoRestarts`, from 50 ms to 1.9 s.

## What is left

An error E that is smaller than the store's round trip. Take nodes that are off by E, beside a right store and right hosts. Now take right nodes, a right store whose requests take E longer one way and E less the other, and hosts that are off by -E.
Every reading is the same, and in the second history one wrong clock must cost no time.

The proof takes a few seconds from when a leader first hears a host. Times are served meanwhile, and stay so if that leader is lost first. That holds for errors of any size, and is no limit of all designs.

## A second model's check

An error under the store's round trip is accepted as a limit. The store then cannot take a side, and nodes and hosts are one word against another. That counts all hosts as one clock, which is right if they share a time server.
The first seconds are an open row, with no test. So are nodes that are fast by less than a write's latency, for which no argument is made.

## Before the store's verdict

This had three parts. The first is left, and the other two are mended.

**The leader is lost first, and the wrong clocks are mended in that outage.** `KnownIssue.SpellOfEveryNodeThatEndsBeforeTheStoresVerdictIsServed` shows it. Take nodes that are 300 ms slow beside a right host, and right nodes beside a host that is 300 ms fast.
Until the store's second has been seen to turn, both can leave the same records, and afterwards all clocks are right. The first must be refused for good. In the second, one wrong clock must cost no time.
Only holding writes back until the store has spoken would keep both promises, and writes must not wait for the store.

**The leader lives**, and served a time before the verdict. Now its answer to a reader says after which time the store has yet to speak, and a reader that names a later time asks again until it has.

| Option | Verdict |
| --- | --- |
| Note a dispute at once | One that a lost leader leaves stands for good, so one wrong host would cost times |
| A mark in the stored reading | The same for a reader of the store alone, where nobody may ever clear it |
| The leader holds its answer back | Bookmarks and `latest` would wait too, and after 3 s a reader of a shipped time goes on without a leader |
| A flag in the answer | A host whose clock keeps stepping would keep it set |
| **A time in the answer: the end of the last search** | Built. Nothing is stored |

A host used to count only after it had been heard for 900 ms. Now it counts at once if its bounds prove a lead. A lead of 3 s or more used to wait for whatever date came next, and now the store is asked.
Tested by `StoreClock.IsHeardBeforeATimeThatTheHostsDisputeIsServed`. The `IsNotAwaited` and `Clears` tests have right clocks, an outage of the store, and a wrong host.

**The leader is lost first, and its successor proves the same lead.** The refusal now reaches back over earlier leaders whose readings show that lead of the hosts, or no host. Tested by `StoreClock.RefusesTheTermOfALeaderThatWasLostBeforeItsVerdict`.

The guess that stored readings already showed the lead was half wrong. A change of under 375 ms was not noted, and a reading within 500 ms of the one before was dropped. Now a search first notes its lead, and such a reading stays while it is among the last four.
A small lead in an old reading may be no more than a slow frame, and an error of 5 ms must not cost months. So under 500 ms the refusal takes in at most 10 minutes of one earlier reading.

Still served before the verdict, with no test: to a reader without a leader, and by a leader whose hosts have yet to show the lead. For fast nodes that takes a host's second frame.

## A second model's check of the first part

It is accepted as a limit where the hosts restart in that outage too. Nothing then remembers which clock was mended, and the outages' lengths hide the rest.

It is not accepted for a host that runs on, as in the known-issue test. The two histories leave the same records, but not the same host. In one its wall clock has run evenly against its raw monotonic clock, and in the other it has lost 300 ms.
Only a pause of that host by just its error would hide that. A host that reported its clock's corrections would let the successor refuse the one and serve the other. That is not built, so this case stays open.

## Closed: unconfirmed times

The hosts' objection now goes into the log before the write is labelled, and [its times have a warning](../unconfirmed-times.md) until the store has spoken. That covers a lost leader, a silent store, a reader without a leader, and fast nodes that have had only one frame.
The two histories above still leave the same records. Both get the warning, which is true of both, and neither loses a time.
Nodes that are fast by less than a write's latency are [within the precision of a time](../unconfirmed-times.md#what-precision-a-time-has).

`StoreClock.ThatHadNoSayOnASpellLeavesItsTimesRefused` replaces the known-issue test. The two accepted limits stand.

## A second model's check of unconfirmed times

Closed. The objection is in the log before the label, so no loss of a leader parts them, and the fault model asks only that most nodes' wrong clocks be detected.
The argument for slightly fast nodes holds. A label that is not past its acknowledgement is not wrong, and one that is past it by more than 3 ms is shown by the host's next frame. Below the store's round trip it is the accepted limit.
