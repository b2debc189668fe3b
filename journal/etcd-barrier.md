# Restarting an etcd member without changing the membership

## The problem

A member cannot tell its own disk from an old copy, so [every start](etcd-rejoin.md) removed it, wiped it and added a new one. To survive a rare fault, each routine restart passed through two voters and one
spare disk less. A model tester lost a second disk in that moment, and [etcd never had a quorum again](bugs/one-etcd-disk-lost-in-a-restart-loses-etcd.md).

## Options

| Option | Verdict |
| --- | --- |
| Five members | Built, from five nodes up. Four remain in the window. It does nothing for three machines |
| A token on the disk and in etcd, written at a clean stop and spent at the start | Reasoned. A crash, and every stop by 0.3.0, leaves no token, so the upgrade itself would pass through the window. A start without a quorum cannot spend it, so a copy taken during that stop stays valid. It also needs a process that outlives etcd |
| Ask the leader how far this member had come | A new leader has forgotten, and the member that stopped is often the last leader |
| Write a later term into the member's log before it starts | Reasoned. It would spare the one odd row below, but writes etcd's private format |
| Make an old disk harmless, and stop trying to detect it | Built |

The first four all look for a proof that the disk is current. There is none: a copy taken in the last instant equals the disk. The way out was to ask what forgetting can harm.

## The barrier

The member holds its disk's lock and its port, so its old self is not running. It then has the others commit an entry: the erasure of a key that does not exist.

- **Entries.** Whatever it acknowledged came before that entry, and a majority without it now has the whole log up to there. A leader needs a vote from that majority, so it has all of it.
- **Later terms.** It may have voted in a term after the barrier's. That candidate's log lacks the barrier, so nobody in that majority will vote for it.
- **This term and earlier ones.** A paused leader or candidate of a forgotten term could still use it. With three members both others
  took part in the barrier, so there is none. With five, each other member must answer a read or refuse the connection. If one stays silent for 5 s, the member joins as a new one, as before. A firewall that rejects, in front of a paused member, [fooled this](bugs/rejecting-firewall-fools-the-barrier.md), so a refusal no longer counts.

After that an old disk is a member that lags, which Raft allows. So it may vote before it has caught up, if the leader dies just then, but never before all that it forgot is safe without it.

## The trial

Wiping had also cured damaged disks, and etcd panics on a disk that lacks what the leader knows it had. So etcd is first run as a child, with no port for clients, until it reports that it is ready. If it ends by itself, the member joins as a new one.
The other way was to count failed starts in a file. That needs a supervisor and two more starts, and takes a quick second restart for a failure.

## What went wrong on the way

- The first argument covered only entries. Working through five members showed the forgotten term, and `BUG_IGNORE_RIVALS` confirms it: two leaders in one term, in 78,000 states.
- etcd derives its ids from the members' addresses. So after etcd was begun anew, a disk from before would have passed for a member's, and won the next election with its higher term. Wiping had hidden that.
  Founders now share a random token, and a disk whose id is not listed is wiped.
- Readiness was first to stand alone. But etcd also reports it when it stops because its member was removed, so the id is checked first.

## A member that a start did without

This section and the next describe rules that [a simpler one](etcd-stalest-stays-out.md) has replaced.

Without a quorum there is no barrier. The first version let a member that was late for such a start keep its disk. Suppose that it alone had entries of some term, and an old disk has forgotten that term. The others elect a second
leader in it, whose entries have the same terms and indexes, so Raft takes the two logs for one. The model's late members never returned. Once they do, it finds this in 3,500 states, and on real members the late one then served a key that the others never had.

The rule: **a member that a start without a quorum did without joins as a new one.**

| How it learns of that | Verdict |
| --- | --- |
| The others skip terms, so that none is used twice | Reasoned. It writes etcd's private format |
| It compares its database's hash with theirs | Reasoned. The hashes compare only at one revision and one compaction, and the trial would need a port for clients |
| The others remove it from Raft | Reasoned. It may return before they have, and until it does, one more failure ends the quorum for good |
| The others commit a key | Reasoned. The same race, since `varve etcd` has become etcd by then |
| The others put it in their names | Built. etcd commits a member's name before that member serves anyone. The name has a random part, and the late member keeps the names that it saw as it joined, so it is wiped once |

## A second reading

- **With a quorum** nothing was found. An old disk can vote twice in a term after the barrier's, but its first candidate lacks the barrier and cannot win. It answers no read from old state: etcd serves nobody until an entry of its own is applied.
- **Without one** there was a hole. A disk that was far behind started on the word of a current member that ran, while the third was paused or cut off and lagged too. Those two are a majority, and could elect a leader without the
  current one's commits. On real members the old disk did start. Now a disk that is behind starts only if those that may be behind make no majority. A member whose machine refuses the connection does not count.

## What is left

A member that was left out learned of it only at a barrier. If it was paused and woke, or returned when there was again no quorum, its log could still differ.
Now [no term is used twice](etcd-stalest-stays-out.md), so nobody has to be left out.

## Changing the members

The addresses were fixed in every config. Now `etcd/members` in etcd overrides them once it exists.

| Choice | Why |
| --- | --- |
| A key of ours, and not etcd's own list | That list loses a member while it is replaced, and cannot say that a removed one must stay out: its supervisor would start it, and it would add itself. Configs that reach etcd through relays also keep working until the first change |
| `etcd add` only invites, and the member adds itself | Otherwise four members need three from the command until someone has copied a file. Learners would do too, but etcd 3.4 allows only one, and something must promote it |
| A new member's config does not list it | Otherwise, after etcd is begun anew, it would add itself to founders that do not know of it |
| No `move` | Its order depends on whether the old member lives, and a person must start the new one in between |

`etcd remove` failed once in a test: a successor that had waited for it changed the list between its two steps. The second step now reads the list again.

Members that wait without a quorum pass on the newest list, since an old disk has an old one.

### A second etcd

An empty disk has no list at all. A model tester grew etcd from three members to seven and emptied the three founders' disks. They knew only each other, and founded a second etcd beside the live quorum.
The live members could tell them, but founders would have to wait some guessed time for that, at every first start. Two rules need no timer:

- There are at most six members, so without the founders there is no quorum. Founders that were all removed can still found an etcd, if their services are started on empty disks. So:
- Once the members have changed, a node notes etcd's cluster id, and takes a member with another for unavailable. Before that a founding needs every member, so there is no second one to fear.

A node with an empty disk and a config that names only such founders would still join theirs, and lists no groups. [Its test](../tests/known_issues/truth/empty-node-joins-a-second-etcd.py) is expected to fail.
Those empty disks and configs are just what [the way back from a lost etcd](../docs/operate.md#losing-etcd) starts from. A mend needs a founding to take something that an old config lacks, such as an operator's word, and that is not built.

## etcd 3.7

It has dropped the prefix `experimental-`, which 3.4 and 3.5 need. `etcd FLAGS --version` parses all flags and does nothing, so it picks the spelling and finds any other refused flag before anything is changed.
No etcd after 3.4.23 could be installed, so a script that refuses the old spelling stands in for 3.7 in the test.

## Cost

| | Before | After |
| --- | --- | --- |
| From the start of `varve etcd` until the member answers, six restarts on a busy machine | 0.18 to 0.28 s | 0.26 to 0.37 s |
| Changes of membership, and copies of the database, for a restart | 2, and 1 | None |
| Lines in `node/etcd`, without `revoked` | 673 | 1203, of which 231 change members and place them in racks |

The code has grown. The rule for a start without a quorum, and the nodes' notes, could go only if a power cut that kills one machine of three were left to an operator. [They have since gone](etcd-stalest-stays-out.md).
