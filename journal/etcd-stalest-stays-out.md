# Without a quorum, the stalest member of etcd stays out

## The problem

[The barrier](etcd-barrier.md) needs a quorum. Without one, two members of three started if the nodes' notes bore them out.
[That lost commits](bugs/late-etcd-member-loses-saved-writes.md) when an old disk, a lagging one and the notes all ended in the same second. Those are the bytes that a power cut leaves if it kills the third machine, so no further clue could help.

## Options

| Option | Verdict |
| --- | --- |
| More notes, or more often | Narrows it a fourth time. A machine that goes back whole takes its note along |
| Let etcd go back, and find the placements again in the journals | Reasoned. It saves no pin or revocation, and must still wait for every node that may hold a later epoch |
| Five members on three machines | Reasoned. A machine that goes back then takes two members along |
| Count the silent members, and allow none of three or one of five | Reasoned. A frozen member looks as if it runs, so this needs cases for that, and for terms that are used twice |
| A member starts only while another, which knows no more, stays out | Built |

## Why it holds

A majority knew of each commit, and one disk may have forgotten it. So those that lack it are a majority only if all of them run. If the one that starts lacks it, so does the staler one that it sees waiting.
The stalest of them therefore never starts, until a quorum without it has passed the barrier. The rule need not know whether a silent member is dead, late, paused or cut off.

Elections are the same, so "knows no more" covers the term and the vote too. No term gets a second log, and a late member can keep its disk.

A staler log can go with a later vote, and then both would wait. So a bare majority of the freshest may also start, if no candidate can have run on: there are three members, or all have been seen waiting.
The bare majority goes first in any case, and the rest wait 5 s, since with every member there it outlasts any number of old disks but the last good one.

A damaged disk used to be guessed from two failed starts. Two kills of the only fresh member look the same, and only the notes made that safe. Now the member tries etcd on its disk, and if etcd ends by itself, calls that disk the stalest.

## What the model found

It had only power cuts of the whole site. Now any members may run on, and any may be late or paused. With three members the first rule held. With five, two of our arguments were wrong:

| The guess | What happens | States |
| --- | --- | --- |
| A bare majority of the freshest is always safe | One that stays out has already voted for a candidate that ran on. The old disk votes a second time, and the term has two leaders | 214,000 |
| After the barrier, a disk of the leader's term need fear no rival | A paused candidate holds the old disk's forgotten vote. The member that stayed out gives it the third before catching up, and a commit is lost | 3.2 million |

The second was a special case in `choose_etcd_return()`, and is deleted.

## What it does not cover

Two disks that forget the same commit while its last holder is away, and an operator who says that no disk was put back when one was. The notes caught most such mistakes, and [the nodes' marks](bugs/etcd-override-is-unchecked.md) do now.

## Cost

| | Before | After |
| --- | --- | --- |
| Three members: a power cut kills one, or one restarts while another is down or frozen | A quorum after 5 to 15 s, mostly | None until the third is back, or an operator runs `touch`. The same for five members with two away |
| A disk from before etcd was begun anew, and a power cut | A quorum after 15 s | It may pass for the freshest, and then needs that operator too |
| Five members: one restarts while another is frozen or unreachable | It joins as a new one if it missed an election | It always does |
| Entries in etcd's log, and syncs of a journal's disk, for each idle node | One of each a second | None |
| Lines in `node/etcd` | 1319 | 1160 |

## A second model's check

The rule closes the row for one old disk, and its price is only time. An operator's wrong word is not beyond every design, since the notes caught most. So the manual lists it as by design, with the wait.
