# Rare cases of the log

The full rules behind [the design page](../../docs/design/log.md), as they stand in release 0.6.0. That page defines the words.

## Records, times and points

Each record carries a *hash* of itself and of the hash before it. So a position and a hash name one log up to there, and two logs that differ never pass for one.
The hash is in a copy's answers, in each closed span, in etcd's note and in the catalogue. Records of releases up to 0.3.0 have none, and are compared by position alone.
A holder that cannot read a span's last record cannot show that it has the right log. Its records still count if their hashes lead to that record through the other copies (`read_span.cc`).

If someone asks an idle log for a recent point, the leader appends a *tick*, a record with only a time.

## Committing

A host that goes back to a snapshot with its memory gives other records those numbers. So a volume's records have a chain of hashes of their own, and **a number counts only with its hash** (`write_chain.h`).
The leader appends no record that follows others than the volume's. A splitter takes no acknowledgement of a record that it has not made, and does not attach again after one: its volume fails, and needs `--supersede`.

A record cannot be taken back, so large writes of several logs could each fill a journal that another needs. A leader therefore gets room on every copy before it takes a write of over 2 MiB,
unless that is under 1/4,096 of a journal. Of smaller writes, a node's logs together keep at most a quarter of its journal uncommitted.

A failover copies the uncommitted records while writes wait, so there must be few. A leader takes up to 2 MiB beyond its last commit, or 128 KiB after 60 ms without one.

## Epochs and spans

One copy is enough for a seal, and the others get 200 ms to answer too.

Two nodes may try to open an epoch at once. An epoch's number has a random tag, so each prepares its own, and step 4 picks one. The new leader then replaces the lost copies
of unshipped spans, newest first, resting half of the time so that hosts' writes come first.

An old disk knows nothing of a seal. So a node takes appends only for epochs that its present process opened, and every restart seals them all.

A try that fails leaves its snapshot behind. A copy that has three of them calls them off in the placement, and then drops them.

The node's log has a line for each new epoch, with the milliseconds that each step took.

## Noticing a failure

| Sign | What follows |
| --- | --- |
| Two pings are refused, or two time out after 500 ms | The node counts as down, and its logs fail over |
| A ping had to be resent, and two new connections get no answer either, after about 400 ms in all | The same. A kernel answers however busy its node is, so a machine's silence needs less patience |
| Either of those, of a node that owes an answer in a move, a failover or a copy | The call is given up, and the step is tried again |
| etcd's watch has not shown, after 50 ms, an epoch that this node has joined | It reads the placement, so that it knows which leader to ping |
| A copy is 1.2 s behind another | The leader replaces it |
| A copy is over 200 ms behind for half of the last few seconds | The leader replaces it. But every node may be that busy, so if it did not help, the leader waits longer before each further replacement, up to a minute |
| A node's disk, link or processor is [far slower than the others'](../../docs/design/grey-failures.md) for about 3 s | The others take its logs, and give it none until it is well |
| A copy's disk is full, and its journal is halved or half used | The leader replaces it |
| A copy is stuck, and no other node can take its place | The log goes on without it, down to two copies, and tries again after 5 s |
| A leader has not reached etcd or the store for 10 s, and another node has for as long | It hands its logs to that node. In an outage that all share, nothing moves |
| A leader can commit nothing, and etcd has not answered it for 400 ms | It answers no call as leader while that lasts, and asks another node to take over |
| A node has to resend its pings to most of its peers | For 30 s it reports that it is losing packets. The others take its logs, and give it none |
| A host cannot reach the leader for 1.2 s, but can reach other nodes | If it has a volume in the group, it has them take over: first the copies and four others, then more at growing intervals |
| A call gets no answer for 5 s, or for 400 ms while TCP is resending | Its connection is replaced |
| A connection that opens epochs or carries bulk data is silent for 400 ms | It is replaced |
| A message of over 4 MiB has been on its way for 500 ms, and still moves | The timeouts of calls and writes on that connection begin anew |

## Where a log ends

| Who answers the seal | The end | Doubt |
| --- | --- | --- |
| Every copy, each with all that etcd has noted, and one has not restarted | The furthest | None |
| Not every copy, but such a one that has not restarted | The furthest | [Unproven until a witness is heard](../../docs/design/log.md#a-copy-that-was-silent) |
| Every copy whose node is still in the cluster. All have restarted, two or more have their own journal, and no damage could hide the end | The furthest | Slight |
| The same, but fewer than two have their own journal, or there is such damage | The furthest | Strong |
| Not every copy, but the new leader has one, and every attached splitter confirms its last acknowledged write | The furthest | None |
| Anything else | Not known: hosts wait | |

If a copy holds records of a later epoch than the placement knows, etcd has gone back in time: the doubt is then strong and a gap opens, whatever the table says.
Records without hashes may be from before an adoption, so they count only if they could come after what etcd knows of the log: in position, in time, in their snapshot's state, and on the disk (`successors.h`).

After a doubtful end, each volume that was attached is in doubt, and no timer ends that. A volume whose splitter stopped cleanly is not attached, and a rolling
restart always leaves a copy that has not restarted, so neither causes any. Moments after the old end are refused until:

| What happens | Those moments |
| --- | --- |
| A splitter that knows its last acknowledged write finds it in the log, and vouches | Are proven |
| The splitter finds that the log lacks a write, or the doubt is strong and it cannot tell | Are a gap from the old end, or from that splitter's last record if it misses a write. The volume is copied again |
| A splitter that crashed finds no loss, under slight doubt. It vouches, and says that it is still comparing | Are unproven until its comparison ends. A difference makes them a gap. Otherwise they are proven, if every overwritten byte was compared |
| The volume is retired, a splitter that knows nothing of the last one takes it, or the bucket is adopted | Are *withheld*: listed among the gaps until an operator gives that host up. `--unproven` gives them all the same |
| An operator gives the host up | Are unproven, until the volume is vouched for, copied again or retired. A host that returns with a lost write makes them a gap |

An unproven moment is refused unless a command has `--unproven` (`stored/format/doubts.h`). Shipping and the journals do not wait for a doubt, and retention thins its moments
as any others, but also keeps the last exact one, and the first exact one of each period.

## A copy that was silent

A failover does not wait for a dead node. But the copy that answered may have gone back with its memory, and forgotten writes that etcd had not noted.
What it has is still a prefix of the log. So the moments after the last record of any splitter are unproven until each attached splitter has vouched. A running one does so as soon as it reaches the new leader. One that has crashed compares its primary, as under slight doubt.
One that has been silent for 10 s is not waited for, if most nodes show that the answering copy's clock has neither stood still nor leapt, since that copy has then not gone back.
If every copy goes back, none is silent. So a leader whose machine has stood still for over 2 s casts the same doubt, and only the splitters' word ends it (`standstill.h`). So does a successor, if every copy says that of itself.
A shorter revert shows if another machine has heard from the leader since the snapshot. Nodes and hosts send the dates of its messages back, and one that it never gave casts the doubt (`echoes.h`). It asks every node before a moment is read or shipped.

While any volume is unproven, the placement lists the silent copy, which keeps that epoch's records. Neither giving a host up nor a later recovery ends that. The leader keeps asking for them (`unheard_copies.h`):

| When it returns, it has | The moments since the failover |
| --- | --- |
| No write of that volume that the log lacks | Are proven |
| Such writes, and a later record shows that they were committed | Are a gap. The writes are appended after it |
| Such writes, which may never have been acknowledged | Stay unproven. The writes are appended, unless their splitter is heard within 15 s |
| An old or empty disk | Stay unproven until the splitter is heard |
| Damaged records | Stay unproven. Each volume's writes are appended as above, up to the first of its own records that no copy has. Checks and vouches do not count, since the record after them says what they were |

If the volume is in a gap by then, its splitter's new copy brings those writes. Whatever a silent copy has not given to the log, it stores as [strays](../../docs/design/strays.md).

A copy that goes back also forgets its seal, and its deposed leader could then commit again. So a splitter sends nothing to an earlier epoch than its last, unless etcd confirms that leader. Its state directory has an epoch before it vouches there.

## etcd's note

**A moment is exact, and a record is shipped, only once etcd has noted it in an epoch that is still open.** A log that ends short of its note opens a gap, and never uses a noted time again.
While etcd is down, a moment that is not shipped is exact only once every attached splitter has spoken after it, and no bookmark can be made.
The leader then puts the note in the store (`store_notes.h`). A leader looks for such notes before it first ships or gives a moment, and after a standstill. What the log has lost of them becomes a gap.

| What shows it | What follows |
| --- | --- |
| A copy gets a record that does not follow its own, or answers with one that its leader lacks | The leader commits nothing more, and counts as restarted |
| A copy hears of a commit that it has not synced | The copy counts as restarted |
| etcd has a note that its leader does not remember, or that a running copy lacks | The same. This also finds a log whose every copy has gone back |
| After a seal, a journal differs from the note, or a leader's from a follower's | It counts as wiped |
| A holder lacks the last record of a closed span | It gives nothing of that span, and gets it again from another |

Copies that go back may lose what etcd had not yet noted. So a splitter tells the leader how far it was acknowledged, in each frame and before it attaches.

**Lost writes lie after their splitter's last record in the log, and their gap begins there.** The log's end proves nothing, since copies that have gone back may have made records of their own.
If it is etcd's note that shows the loss, the gap begins at the earliest such record of any attached splitter, but not before the last release or the epoch's opening.

**What takes a shipped moment back outlasts every copy of its record.** The note has the gaps and warnings that are not shipped, and a log that has lost records keeps them all. A recovery in doubt also asks each node for gaps that it was told of since, and a failover beside a silent copy asks its new copies.
And a running splitter's lapse says by when it had been answered for a record that the log lacks. If the open gap begins after that, it is moved back to that splitter's last record.

## Readers and old disks

A gap can be found around a moment that is already shipped. So a reader asks the leader for its gaps before it opens any moment,
and a `serve` or `mount` asks again before a read, if the last answer is over 100 ms old. The leader first makes sure that it has no successor, by its copies or by etcd.
While no leader answers, reads do not wait, and the reader goes on asking in the background. It then goes by the catalogue, by etcd's note, which has the gaps that are not shipped, and by any running node: a leader tells them all of such gaps within 50 ms, and again every 5 s (`unshipped_gaps.h`).
A command that neither a leader nor etcd has answered warns that another program's write may be unknown. From the store alone it reads the catalogue again every 10 s.

A node may return with a disk from before a splitter attached. A leader that recovered from that disk would not know that this splitter has to vouch. So etcd also lists each
attachment, until it is shipped. It need not where the volume is still attached, or was stopped for a successor: a recovery doubts those anyway.

Each catalogue has what the log has found since, even if that record waits behind a backlog (`node/ship/later_verdicts.h`).

## When every copy is lost

A record that one disk cannot read is repaired from another copy.

When every copy of an unshipped record is gone or damaged, the leader opens an epoch whose snapshot records a gap from
the record before, and every volume of the group is copied again. It first releases what the committed catalogue has, so the gap takes nothing that was shipped (`last_commit.h`). The writes behind the hole become [strays](../../docs/design/strays.md). After any recovery from disks, after an adoption, and in a group that takes the name of a deleted one, positions jump to
the time in microseconds, so none that a lost log has used is used again. If that is not beyond all that are known, they jump by 2³².

## Reading for the shipper

Reading the journal's disk delays hosts' writes. So a leader keeps each committed record in memory until the shipper has read it, and at a
steady load the disk is not read. All of a node's logs share that memory: two batches' worth, or an eighth of the journal if that is less. When it is full, the newest
records are left out, and a log whose backlog is over 30 s old gives its part up. Such records are read from a journal later. Either way a record is verified as it is read.

## Slowing hosts

The node turns that rate into one limit for all its groups, and what the quiet groups leave goes to the busy ones. For example, if it can accept 100 MB/s and three
groups want 10, 80 and 200, the limit is 45, and the first never waits. A leader holds a `slow` group to the lowest limit among its copies, but not under a *floor* of 1 MB/s.
Once the leader's journal is 60% full, that floor is lower if over four groups would otherwise use up the room below 94.5% within 25 s. They then share that rate, so a small write seldom waits long.
A `gap` group is not slowed: it runs freely until it stalls. Writes that wait for their turn are dropped when their host asks about the volume, as a
starting splitter does. Only a live splitter sends them again, so a dead one does not seem to write on.

| The journal is full to | What happens |
| --- | --- |
| Over 40% | Segments that a few unshipped records hold are freed, by writing those records again |
| Over 50% | First copies and resyncs are held to 1 MB/s |
| Over 60% | A group stops if it holds a quarter of the journal, and has shipped nothing for 20 s while others have. A `gap` group does from 80% |
| 60 to 82% | The accepted rate falls from unlimited to the rate at which the journal is freed |
| 82 to 92% | It falls on to nothing. From 86% the node replaces no lost copies |
| Over 90% | `gap` groups that write over 1 MB/s stall, until the journal is under 80% full |
| Over 92% | The floor falls towards nothing. If nothing is freed for 10 s, groups that wrote over 1 MB/s stop |
| Over 94.5% | All hosts' writes stop |
| Over 97% | All other appends stop. The rest is kept for opening epochs, so that a full cluster can still fail over and ship |

## Under overload

What a node or a host spends on recovery has a bound that does not grow with its groups, and it spends less when answers come slowly.

### Changes of epoch

A node begins a change only if it has a free slot of the right kind (`node/log/change_slots.h`). Otherwise the group waits, and is looked at afresh when its turn comes. If its leader answers again by then, nothing is done.

| Kind | For | Slots |
| --- | --- | --- |
| Urgent | A log that can commit nothing, or has a stuck copy | 16 |
| Retry | The same, after three failed tries, so that it holds up no first try | 8 |
| Hearsay | A host cannot reach the leader, or a halted leader has lost etcd | 8 |
| Optional | Drains, more copies or zones, a sluggish copy, a node that lacks etcd or the store | 4 |

The last two kinds wait while half of the urgent slots are taken. A change that another node or an operator asks for takes no slot.

Stuck changes must not block the rest. So while all slots of a kind are held, one more is given every 250 ms. An urgent change also stops counting once it has taken four times as long as one that succeeded, and 100 ms more.

While groups wait for an urgent slot, a log that has just recovered ships nothing for up to 5 s, and so leaves etcd to them.

### Peers

A node asks each peer one question at a time. The answer serves the pings, the choice of new copies, and every call that waits for that peer. It costs the same with any number of groups, since their rates are added up at most every 250 ms.

When three peers in four take over 50 ms to answer, the cluster or this node is overloaded. [The timers](../../docs/design/log.md#noticing-a-failure) then grow in proportion, up to eight times.
A node that hangs just then is noticed later. One that refuses connections, or whose machine is gone, is noticed as soon as ever.

A node looks at all its logs every 20 to 100 ms, by their number, and at once when a peer is found down. A changed placement costs work for that group alone.

### Hosts and other clients

A client that looks for a leader asks the copies that it knows, and other nodes only after 100 ms. With more than four searches under way, each pauses longer in proportion, up to about 2 s.

If a host notices a timeout over 100 ms late, the host itself was not running, so it does not complain of the leader.

`bench.losses` measures how long writes wait, and [the journal](../failover-storm.md) has what each rule gains.
