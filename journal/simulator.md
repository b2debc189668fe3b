# A simulator of whole clusters, and what it may excuse

## The problem

The unit tests of each part run on a simulated world, but each plays the faults that its author thought of, against
that part alone. We wanted the faults that nobody thought of, across parts, with a judge that shares no logic with them.

## How to judge a restore

These were weighed by reasoning.

| Option | Against |
| --- | --- |
| Compare with the log's own records | A record that the log lost or reordered is lost to the judge too |
| Compare with the primary, once writes have stopped | Checks one point, and none of those that a fault touched |
| Give each content of a volume a window of true time, from when it was sent until the next was acknowledged | Chosen. A restore is right if the windows of all its volumes meet at the moment asked for |

The windows need no knowledge of positions, epochs or gaps. With wild clocks the same test still works without the
"moment asked for", and bookmarks keep that too.

The hard part was gaps. A gap is a legal way to lose anything, so a judge that accepts every gap accepts a product
that loses data and says so. Each seed therefore fixes in advance how much its faults may destroy, and a gap needs a
cause. That rule catches all four planted bugs in replication: in the first seed that failed on each, the product had
noticed the loss and recorded a gap. Only the gap's lack of a cause showed the bug.

Those causes were at first flags for the whole estate that never went back: once any host had restarted, any gap of any
`gap` group passed, and in a seed that allowed harm beyond the copies, one flipped bit excused everything. Now a gap needs
a stall or a restart of one of its own group's splitters that overlaps it, or harm to two nodes after it began. A primary
must have every saved write unless two nodes were harmed. The first 1,000 seeds with that judge found the last bug below.

Some seeds end in a blackout in which every node's disk forgets up to a second. There the judge cannot ask for every saved
write, so it passes over the moments around it. It asks that flushed writes stay on the primaries, and that history comes
to equal those.

## What it found

Every one of these had passed its own part's tests.

| Bug | Effect | About one seed in |
| --- | --- | --- |
| A copy left out bytes that live writes covered, and counted them as copied before those were saved | After a host crash, every later point was wrong there | 20,000 |
| A bookmark's time was not recorded as served | After every copy was lost with the clocks behind, it restored later bytes | 50,000 |
| A restore reopened its moment on a catalogue in which that moment had become a gap | Older bytes, and success | 1,000 |
| A restore dropped ranges that shipping had turned into zeros | Old bytes stayed on a target that was not blank | 20 |
| A splitter noted a resize before the primary was synced | After a power cut, saved writes were missing from the primary | 5,000 |
| A roll-forward past retention skipped ranges that were still being copied | The same | 5,000 |
| A splitter that was attaching waited for writes on a log that had failed | The host hung for ever | 6,000 |
| A new shipper read on before it released, and the loss that it met waited for that release | Shipping stopped for ever | 1,500 |
| Failovers spent a full journal's last 3% | No leader, for ever | 20,000 |
| A late PUT brought a hollowed pack's first version back | A key was written twice | 2,000 |
| One failed call to etcd sent a restore to the store's older catalogue | "No such bookmark" for one just made | 300 |
| A power cut while a volume was attaching | A needless gap | 500 |
| For a second after a gap had closed, a stall of 200 ms opened the next | A needless gap | 500 |

The rates are rough: each is from a handful of failures, on the generator of the day.

## What we got wrong

- The first version restored through the simplest call, into zeroed memory, and passed 600 seeds with no wrong byte.
  The third bug above appeared at once when it took the command's own path, into a target full of junk.
- The judge excused a gap group's unflushed writes after a power cut, as NBD allows. Real power cuts on separate machines
  showed that this breaks "acknowledged means saved". The product and the judge were both tightened.
- A timeline committed before its pack took 443 seeds to catch, because every request to the fake store took about as
  long as any other. Now 3% straggle in half of the seeds.
- Several failures were the judge's own: it read the gaps before a lone splitter had reported one, it forgot that one
  volume's stall sends its siblings into the gap, and it did not expect a paused node to carry out a removal late.
- We tried putting all of etcd back a few seconds, which a rescue of a lone member can do. In 800 seeds one restored
  wrong bytes. That rescue was removed, in favour of adopting the bucket, and the fault is not in the simulator.

## A seed that the judge had wrong

At `6c385ee`, seed 86987 alone of 100,008 failed: "the primary came back without saved writes". A host lost power during
a first copy, with two writes in flight, and stayed down for longer than its one second of history. We printed the
difference. The primary has every saved write and the second of the two, and lacks the first. Neither was acknowledged, so
a disk may do that, but the judge accepted only a prefix of the writes sent.

The product cannot give that prefix. Thinned history no longer says which bytes of a range were written, and the rest of a
range that is not copied yet exists only on the primary. No restorable point has those writes either. So in that case alone
(power lost, retention of seconds, a write in flight that was sent before the volume was protected) the judge goes byte by
byte: each must be the last saved one, or one sent since.

With the stricter judge, seed 42407 alone of 50,000 failed at `c061f19`: a moment that had been restored was later inside
a gap. A host was down through two recoveries. The first left slight doubt, which expired. The second, with a wiped copy,
made it strong, and the gap reached back to the first. At first we kept that, as a refusal is the safe answer, and
loosened the judge. That was wrong: nothing had been lost, and a pinned bookmark was gone. The product is fixed
([log-recovery.md](log-recovery.md)), and the judge's excuse is removed.

At `e34a209` two seeds of 100,000 failed. 26292 was a real false fence, which [log-recovery.md](log-recovery.md) has. In
14517 a restore was called wrong although it equalled the primary: the splitter had rolled that forward and copied it, and
died before its start returned, so the judge had never seen that content. It now looks at the primary then too.

With the judge tight again and lost packets added, two seeds in 12,000 had `verify` report a difference: every copy had just been lost, and
it read history as it stood afterwards, before its splitter had heard. It now asks the leader before it reports one.

At `027693f` seed 24849 alone of 100,000 failed, with a restore that lacked saved writes. One copy came back on an old disk. The other had many
flipped bits, some in its last batch, which passed for a torn tail. Both then ended at the same record, etcd knew of no more, and the host was down
for 12 s, so the doubt expired. The judge is unchanged. A journal that shows damage no longer takes a broken tail for torn. That does not close the whole
kind: had only the last batch been hit, nothing would have shown. [log-recovery.md](log-recovery.md) says why we do not refuse in that case.

## People's mistakes

0.1.0 passed 100,000 seeds and still gave wrong restores after a reverted host, a clone or an adoption, because no seed made those.
The difficulty is that such a fault changes the truth: the volume then holds bytes that no application wrote, and the product may
rightly not know yet.

| Option | Against |
| --- | --- |
| Excuse the group until history equals the primary again | Hides a lost saved write in just the stretch that matters |
| Demand a gap from the change | A write to a device across a reboot leaves no evidence |
| **Mark each byte that the mistake changed, until the application writes it** | Chosen. Every other byte is judged as before. A moment that lacks the marked ones must end up refused or suspect |

About 23,000 seeds with these faults found these, each of which had passed its own part's tests:

| Bug | Effect | About one seed in |
| --- | --- | --- |
| A clone asked whether its original was alive while that still listened to the last leader | It took the volume from a running host | 1,500 |
| A splitter that had started alone answered that question itself, once the log had lost its session | I/O errors | 5,000 |
| The vouch of a host that was given up too soon took back the last 400 ms | `latest` in the store lacked what was called shipped | 6,000 |
| A second attempt to attach took the splitter's own reset count for a snapshot | A gap over the host's whole downtime | 6,000 |
| A change that a comparison had repaired was found again in a watched page | A second gap, and a full copy | 6,000 |

Our first fix of the third let any vouch move the host's mark to the present. A seed then delivered one that had been on its way
since before the host went on alone, and the gap began too late. The moments now stay in doubt until a vouch has passed them all.

Five other failures were the judge's. Two of them show what nobody can know. A host that goes back to before it had a note looks like one
that lost its state. And a host of a `gap` group that writes alone, and is then put back to just before that, has destroyed the only
record of those writes. At first we gave the judge an excuse for that, to spare each ordinary reboot a warning. That was a wrong answer by choice:
[such a silence is now unproven](proving-the-primary.md#a-silence-that-nobody-can-speak-for), and the excuse is gone.

Reading the caveats found one more, which no seed can, since none moves a volume. The moments of a stopped host of a `gap` group are
unproven, because it may have started alone. Moving, retiring or replacing its volume dropped that mark.

## What the first full run with those faults found

We had stopped at 29,250 seeds, with four failures. The next 72,000 at `77ab696` had ten more, and five of their kinds were new. So a partial run says
little about the rest.

| Seeds | Bug | Effect |
| --- | --- | --- |
| 13248, 17875, 83143 | A traceless write that was found after a crash was dated at the crash | Up to 10 s of points lacked it, unmarked |
| 6511, on a later commit | Our first fix of that left out the very end of a first copy | The same, for that one moment |
| 14221, on a later commit | Refresh read the primary again, and took a traceless write into history with no finding. A recopy now compares its ranges first | The same, back to that write |
| 15991, on a later commit | A host went back to milliseconds before its stop, and a later `chown` dated the change 100 ms after that snapshot's last look | The gap began up to 100 ms late |
| 45056 | The suspect stretch ended at a comparison's finding, and the gap began a round trip later | The same, for those moments |
| 53539 | The log lost its tail between a splitter's attachment and its reading of the journals, which pass over what is lost | An older write was rolled over a flushed one, on the primary |
| 73000, 86832 | A collection with no new sheets swept without touching the ledger, and a paused one then saved a sheet that named a swept pack | A false report of a lost pack, and no collection while the group had a pin |
| 13333, 78323, 94143, 99728 | A `gc` whose command had gone still ran in its turn. Only 13333 was traced | A later `gc` waited for minutes |
| 18901 | A `verify` reported what a comparison was just repairing, and only a later comparison clears a finding | `verify-failed` for up to a week |
| 88786, 98748 | The judge knew that a gap may take back unproven or meddled moments, but not of `latest` in the store | None, but `latest` gave no warning when the gap had just closed |

About 65,000 seeds at `34af618`, after those fixes and a day's other changes, found three more:

| Seeds | Bug | Effect |
| --- | --- | --- |
| 63897, 64452, 74991 | A new epoch's snapshot counted an attachment that was announced and not yet appended. A recovery that ended between the two forgot the volume | I/O errors, as for a retired volume |
| 27356, 58252 | A comparison went on reporting under a session that its splitter had replaced | Moments stayed unproven for two minutes more |
| 93646 | Retention thinned away the moment of a stop, at which a gap later began | `latest` went further back than it had to |

The next 62,000 had three failures, all the simulator's own. In 9113 it drew a `--copy-rate` at which five volumes take over its two minutes. In 46022 it removed three of twelve
nodes, which made five wrong clocks a majority. In 20097 the judge expected one exit code for a group that had shipped no point, and the product gave the other.

The first 100,000 then passed at `9b0af53`. Any change of timing deals the seeds anew, and each of the earlier runs found something, so other seeds may still fail.

Two of our first explanations were wrong. We took the long `gc` for a loop that repeats while there is more to free, but that needs 500 candidates, and
no seed has so many. And we blamed history for the older bytes, and wrote a fix. Its test passed without it: history already refuses a lost position.
Printing the runs showed that they came from the journals. So a seed's cause now counts as known only once a print or a test has shown it.

With the rule for silences taken out, 5,000 seeds still passed: a snapshot seldom fell just before a cut. So a fault now takes one and cuts the host off, and seed 1983 was the first to fail.
A whole run of the planted bugs also showed a test of salvage that no longer lost any write, and passed with its bug.

Healing held the collectors' turn too, while it waited 30 s for each absent host. A turn of its own would have queued up one check for each node, all of the same damage. So it
holds none, and only keeps touching the key by which the other nodes time their routine collections.

## Cost

A seed first took 0.44 CPU s, with a flat profile: no function had over 6%. Drawing the storm's length evenly by order of
magnitude, with fewer writes between faults and tcmalloc, brought it to 0.24 s with more faults in each.

With today's faults it takes about 0.35 s, and the profile is still flat. jemalloc gained nothing. Telling glibc to keep freed memory gained a tenth, in one
noisy comparison. We gave up on a profile-guided build: compiling it twice takes over an hour of CPU, and neither build can be cached.

## The model of failover

The first Spin model had a step for each delivery, sync and opened copy, and passed 4 million states without finishing
even with no restart. Letting a seal choose how much had arrived, opening all copies in one step, and allowing one record
fewer in an epoch brought that case to 136,000. Each restart still multiplies the states by 13 to 70, and each epoch by about 100. Run once, beyond CI's sizes:
three epochs with one restart (9.8 million states), and two writes with two restarts (13.3 million). Neither had an
error. The model found no bug in the real protocol. It does show that each of five rules is needed.

## Right moments that are refused

**A lost leader with a slow clock**, seed 8059 of `3c9451b1` and 1815 of `0927da32`, is mended. With the third node away, a node restarted with its clock 622 s slow, and led for some seconds. A log that is ahead of its clock refuses the times that the clock shows again.
If that leader is lost, nothing says how far its clock came, so the ten minutes before the fault were refused for good.
The next leader's clock would bound that, but only if the log's own time was right. After fast clocks were mended it is not, and wrong times would be served. So those times are spared only if the other node's clock fitted the log,
the next time on which the nodes agree does too, and the store did not back the slow clock. They then stand or fall by their own readings: `Log.ALostLeaderWithASlowClockCostsNoEarlierTime`.

**A bypass in a doubt**, seeds 6765 and 7649, is mended. Its gap took back the unproven moments since the host's last record. We first blamed the host's second restart, but seed 10573 of `bb838dac` lost a bookmark so with a splitter that ran throughout.
Every write that was made alone set `found_loss`, which begins a gap where the doubt did. A `gap` group needs that, since nothing dates its going alone. A bypass has a date.

| Option | |
| --- | --- |
| Leave it, since the gap's start has the same bytes | It costs bookmarks |
| Clear the flag in the report, unless all of the volume is dirty | A small volume is all dirty after any restart |
| A second flag in the note | Exact, but it changes what is stored |
| **Do not set it in a bypass** | Built. It is set after all if the log does not know of the right, or has given the host up, since the date holds nothing then |

The tests are `Bypass.TakesNoEarlierUnprovenMomentBack` and `Bypass.IsAGapThoughItsHostWasGivenUp`.

A standby was once seen to take an unproven moment. That is no fault: it follows `latest`, which may be unproven, and its status and `varve recover` repeat the warning. Its page had said otherwise.

## A slow answer hid a dispute

Seed 12171 of `bb838dac` restored writes that were sent 65 ms after the time asked for, with no warning. One node was dead, and one stood still while the third started. Its answer took 262 ms, and showed a clock that was at least 94 ms behind.
A node with no time of its own gives a tie to the earlier clock. It then took its time to be known only to within that round trip, so its own clock seemed to agree, and no dispute was noted. The way back passed for a sharpening.
But its own clock is read with no round trip, so the difference was proven. The dispute now stands: `Log.ALeaderThatStartsBesideOnePausedNodeMislabelsNothing`.

## The last sweep for 0.4.0

At `3c9451b1`, 14 of seeds 2,001 to 10,000 failed, though CI's first 2,000 passed. Most were the product's fault. At `c881bbd3`, three of the first 10,000 fail. None is mended.

| Seed | What happens | What we know |
| --- | --- | --- |
| 3003 | With five wrong clocks of twelve, the judge allows `latest` no time at all | Each volume is as it truly was at that label, so we suspect the judge |
| 4947 | All three nodes go back with their memory. The standby then holds a moment from 15 ms later, whose volumes were never so together | One volume had lost writes, and its splitter said so 40 ms after that moment. We do not know why the standby took it |
| 5226 | After the same fault, simulated time stops | Samples of the stack show the batcher and `wait_shipped`, just after a node had begun to store data again |

Every change shifts the seeds, so 2,000 that pass say little about the next 8,000. That sweep takes 15 minutes, and should come first, not last.

## A refusal that was lifted too widely

`is_slow_alone` keeps the earlier times when a lost leader's clock was the only slow one. A second model read it, and found it weaker than its comment: any agreement that comes after true time has caught up with the log "fits" it.
So if all clocks were fast, and only the leader's was mended, the right clock is taken for a slow one. Those times were refused before. They now keep a warning if the hosts were right, and are exact if those were fast too and the store gave no date.
We have not reproduced it. Counting only an agreement from before the catch-up should close it.

## The planted bugs, all at once

A run of all of them, 132 at `3c9451b1` and the rest at `c881bbd3`, missed four. It was split, and the first part was stopped before it had shown that each test passes without its bug.

- Two bugs in thinning were hidden by the last look, a later defence against the same loss. Their test now also runs without that.
- No test looked for a stale vouch among the records that are put back. One does now.
- `report-a-bypass-for-one-volume` is still missed.

Checking that a bug can still be planted says nothing of whether it is still caught.

## The testers' cases

Of 203 cases from earlier testers, run at `492da374` and later, 191 passed as they were, three of those only at a second try. Eleven passed as mended copies, mostly since a documented step had changed. A second model found two of those weaker than their originals. `leader-crashes-starve-shipping` failed.
They found four regressions that our own tests had not: a wiped primary was refused, each volume took one more descriptor, a store needed multipart uploads, and `gc` passed over packs that a routine collection had found too dear.
