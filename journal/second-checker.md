# Checking the promises with the new features in use

## The problem

The features before these brought most of 149 bugs, and [our own check](the-judge.md) uses no standby, mirror, fill, plan, bypass or upkeep node.
Each has tests with faults that its author chose. None had run beside the others under faults that nobody chose. A model tester who wrote none of the code did that, at `68ce619`.

| Option | |
| --- | --- |
| Extend `lab/promises` | It would stay in the repository, but it shares its authors' assumptions, and one run took 12 GB |
| **Extend a separate checker** | Chosen. It uses only the commands, the API and NBD, judges every sector of every read and image, and takes 2 GB and 1.5 cores. It stayed outside the repository until 0.5.0, and what is described below was lost once. It is now [`tests/second_check`](../tests/second_check/README.md) |

## What was added

Whatever yields an image and names a moment goes to the one judge of restores. So most features needed an operator, and no new rule.

| Promise | The operator | Judged |
| --- | --- | --- |
| A stopped standby holds one moment, and a killed one gets there by a release | Stops it (55 times) or kills it (68), releases, takes back, and moves another back and forth with `--at` | 780 moments |
| `recover --test` serves the moment that it reports | Its `start` copies each volume | 126 |
| A mirror's listed points restore, whenever it is killed | Kills it (41) or stops it (18), and restores with its kit | 332 |
| `--onto` leaves the point | Restores over the images of other moments | 43 |
| A position always gives the same bytes | Asks for positions with any command, and compares all images that name one | 77 |
| A fill keeps each acknowledged write, flushed or not | Clones a point, fills the clone's own group on empty disks, and protects restored disks of an earlier point. Each is written, and killed up to twice | 51 of each |
| `apply` changes only what the file changes | Exports, edits, applies, exports | 22 |
| A bypass tears no group, and is a gap | Cuts a host off and bypasses it, also twice, or with a restart | 53, with 1,426 writes |
| An upkeep node's faults change no answer | Kills and pauses it | By all the above |

One rule had to change: a `slow` group could have no gap. It may now have one that begins with its bypass. Until that is reported, a moment inside must have a warning, and
be a whole state from the bypass's start on. Three were. In return, each write of a cut-off, bypassed host must lie in a recorded gap, and a refused group may answer none.

## What it found

No wrong byte, in 575 faults. [Some causes](#the-causes) were traced afterwards.

| Seen | |
| --- | --- |
| **A gap in a `slow` group, with no copy lost.** Once | A host lost power, started, and was cut off 1.2 s later. The log failed over, and the splitter was restarted. `status` showed an open gap from that start, 4 s before any bypass. The judge missed it, since a moved volume excuses all of that group's gaps. We met it while tracing the next row |
| **A lag of 0 in that gap** | For 20 s, while the store's newest point became 30 s old, and also once the host wrote alone. Those writes were not saved, so the definition holds, but in every other gap of that run the lag was not 0 |
| `gc` took over 200 s | Twice, and once more in a run of 27 faults without the new features. It is [a known issue](bugs/gc-takes-minutes-under-faults.md), but one began two minutes after the last fault |
| `upkeep-node-unused` stayed for 150 s after the last fault | The store had answered the upkeep node with a 503. The advice was to start a node that was running |
| `node-slow` stayed too | Probably true of that machine |
| A fill from `latest` records a gap of 0.2 to 0.9 s as its volumes attach | It copies nothing, and no write lies inside. The manual reads as if there were none |
| `status` beside `group delete` | Lists that group as having no leader, and says that its writes wait |

## The causes

**The gap was not a recorded one.** We first guessed that the step after the crash was half sent, but that opens a stretch of `first_copies`, which `status` does not list as a gap. By the logs and by reading:

| Seconds | The record |
| --- | --- |
| -0.3 | One of the host's two volumes in that group has followed its primary. The other logs nothing until 16 s later |
| 0 | The last settled moment. The host is cut off at 0.9 |
| 3.3 | The log opens a new epoch |
| 8.2 | `no-splitter`, with no open gap |
| 11.8 | `gap`, open from 0, with a lag under 0.1 s. Both volumes are still `protected`, and their splitter is silent |

`GroupShipper::lag()` counts every open gap of the log, so the log had none. But `GroupReport::gaps()` also shows the moments that await a splitter's word as an open gap, and the lag counts those only if they hide a saved write. None was made.
That wait drops no record and only refuses moments, so it can neither lose a write nor serve a wrong moment.
**We did not find what began the wait,** so it has no test. It showed only after the splitter was restarted, at 8.9. The rule that awaits a bypasser beside another splitter does not fit, since a restart keeps its name.

**`status` beside a deletion.** `diagnose()` says `no-leader` of any listed group whose log gave no report, and does not ask whether the group still exists. [The case](../tests/known_issues/fixed/status-beside-a-deletion.py) met it at the third and the fourth deletion.

**`upkeep-node-unused`.** Only `UpkeepClient::is_usable()` clears the trouble, and only a collection or a pack's job calls that. It does not probe for 15 s after a failure, or for ten times the time that was wasted.
[The case](../tests/known_issues/fixed/upkeep-node-unused-lingers.py) first ran a collection as soon as the node was back, which showed it in one run of two. It now runs none.

## What went wrong with the check

- We ran five checks side by side on a machine that was also compiling and testing, at a load of 200 to 400 on 32 cores. Writes waited up to 17 s with no fault, so no wait means anything, and the slow `gc` may be the machine's.
- We stopped all of them to free that machine, after their faults and before their last checks: the primaries against `latest`, `check --read-data`, the standby's and the mirror's catching up, the report and the audit log.
  `scripts/check-promises` had dealt its 50 faults and judged for ten minutes, and gave **no verdict**. Several short runs would each have ended.
- One run died after 29 faults, of the checker's own mistake: it expected `degraded` in a group that was being deleted.
- The volumes are so small that most fills end within a second, so few kills fell inside one.

[The manual](../docs/promises.md#what-no-run-under-faults-checks) lists what no run judged.

## On the last commit

Three runs at `c881bbd3`, beside `scripts/check-promises`, had 19.5 minutes. That script and one run were cut off with no verdict. The other two had 125 faults, 108,646 acknowledged writes and 890 exact restores. **Both failed.**

- The mirror stayed at about the second minute, and the last `mirror --once` hung or exited with 3, on timeouts. The checker then called 15 restores of its `latest` wrong, since it expected the end of the run. Each named its true, old time. We first blamed the mirror. But the checker never reads the pipe to which its second store logs, and a store that is started so hung after about 565 logged requests, with no mirror at all. The check was not repeated with that mended.
- Two gaps began earlier than the checker allows, and two were in `slow` groups while a host was bypassed.

No restore from the cluster, the first bucket or a standby was wrong.

## At 0.4.0 (`aa796c99`)

`selftest.py`, `plant.py`, `rules.py` and `exact.py 1 120` pass. Three runs of `check.py` (seed 3 with bypasses and new disks, 2 with `--power ext4`, and 4 with `--upkeep --idle 0.2 --dying 0.1`)
had 67 faults and 209,763 acknowledged writes, on a busy machine. All three failed. Of 1,507 moments without a warning, 4 were wrong. Of 226 with one, 9 were.

| Report | Times | Cause |
| --- | --- | --- |
| `WRONG RESTORE` | 2 | A moment inside a bypass has no warning once a record from before it arrives late |
| `WRONG RESTORE`, `CHANGED POSITION` | 2 of each | After a kill, `standby --status` names the moment of an unfinished step |
| `WRONG WARNED RESTORE` | 7 | Moments inside a bypass are served until the host reports it |
| `WRONG WARNED RESTORE`, `TORN WARNED RESTORE` | 2 of each | A fill from an earlier point has a gap for each volume, and the moments between those mix two states |
| `REFUSED` | 4 | A bookmark was made while a bypassed or given-up host was silent, and became part of a gap |
| `GAP BEFORE ITS CAUSE` | 1 | A gap began as two nodes lost power, 5.7 s before its bypass. Not traced |
| `COMMAND` | 2 | `gc`, and `mirror --once` with no fault left, took over 200 s. Not traced |

## Since doubtful moments are refused

The checker had judged a moment by its warnings. Now a refusal would have hidden such a moment from it, and refusing everything would have passed. So it asks again with `--unproven`, and once more after the faults.

| Option for an unproven moment | |
| --- | --- |
| Count it only | That takes the product's word: a wrong byte would pass wherever Varve had a doubt |
| It must be exact | A host that wrote alone makes that impossible |
| **Exact, unless the checker's own record shows why writes can be missing** | Chosen. Each host's volumes must then still be a state that they had |

Two old excuses covered a whole run: a moved or externally written volume excused every gap of its group, and one loss of every copy excused all gaps. The first had hidden a find. Both now hold only around their fault.

## Before 0.5.0

Fourteen runs, on a machine at a load of 60 to 250. Each reached a verdict, and **each failed**. No read was wrong. The table leaves out some reports for which the checker was too strict.

| Build | Its faults | Faults | Acknowledged writes | Moments judged | What failed |
| --- | --- | --- | --- | --- | --- |
| `bbe55064` | Hosts, and outages | 40 | 77,035 | 672 | [`wait --shipped`](bugs/wait-shipped-names-a-refused-time.md); slow `gc` and mirror; a retirement as the nodes restarted |
| `bbe55064` | Power cuts, bad links and disks | 20 | 131,559 | 909 | [An early gap](bugs/gap-of-a-bypass-begins-at-the-outage.md); a slow mirror and `check`; the checker starved the store |
| `bbe55064` | Power cuts, full disks, fills | 43 | 44,461 | 1,047 | Early gaps; `wait --protected`; parts of unanswered writes |
| `bbe55064` | Every copy, the site | 26 | 98,257 | 1,104 | A slow mirror; the checker kept `--fill` on a lost state directory |
| `bbe55064` | Most ordinary ones, on devices | 18 | 138,226 | 1,176 | `wait --shipped`; a slow mirror; the checker filled a used device |
| `bbe55064` | Fills, bypasses, volumes | 33 | 52,917 | 972 | `wait --shipped`; an early gap |
| `bbe55064` | Two disks of three copies | 24 | 55,032 | 861 | `wait --shipped` |
| `644583f8` | Power cuts on XFS | 28 | 39,827 | 1,013 | Early gaps; parts of writes that a full disk had refused |
| `644583f8` | Kills, replacements, dying clients | 34 | 79,310 | 1,071 | `wait --protected`; an early gap; a slow mirror |
| `644583f8` | Clocks | 32 | 53,320 | 1,022 | [A `latest` without its warning](bugs/held-back-latest-loses-its-warning.md); `wait --protected` |
| `8d973ab1` | Every copy, the site | 27 | 55,714 | 897 | [Shipped writes in a gap](bugs/lost-journals-take-shipped-writes.md); a slow mirror |
| `8d973ab1` | Hosts with nodes, fills | 41 | 62,542 | 974 | `wait --protected` |
| `8d973ab1` | A damaged store | 17 | 78,480 | 1,244 | `wait --protected`; damage held a comparison up, so five minutes stayed unproven |
| `356183fd` | Most ordinary ones, an upkeep node | 40 | 98,392 | 1,288 | An early gap |

`wait --protected` names times that are then refused, which is [a known issue](bugs/held-back-latest-shows-protected.md). Some stayed refused for good. The last `mirror --once` took over 200 s in six runs. Where we looked, it was making tens of thousands of small reads of its own packs, and we did not find why.
Of 14 short runs, one failed, on [a time inside a planned move](bugs/planned-move-refuses-some-times.md).

The lost shipped writes failed no rule at first. They showed in a table of moments that had been exact and were later in a gap, and the rule came afterwards.

## What it excuses

A second reader [rejected](loosened-tests.md#what-it-rejected) 1, 2 and a part of 10 as too wide. They stand.

Stricter: exact moments are judged whatever their warning; `unproven` without the option fails; the time of `wait --shipped` is restored; a gap may not take what the store gave; "one loss excuses the whole run" and "a moved volume excuses all gaps of life" now hold only around their fault.

Each excuse needs a fault in the checker's own record; plant.py shows the bounds of 1 to 4 (but not their power-cut and lost-journal parts) and of the moved volume.

1. An unproven moment is judged only as a whole state per host: from 1.5 s before to 60 s after that group's bypass, upset or full primary, or a loss; in `gap` groups also a stall over 200 ms or a fault of its host. Also 60 s before a loss of every copy. With dense faults that is most of a `gap` group's time. It replaces WRONG/TORN WARNED RESTORE.
2. A moment that must restore may be a gap in those windows. It may stay unproven there, and from 3 s before to 60 s after its host was killed within 10 s of a node's fault, or given up (any host), or lost power (bypassable groups; d6a46855).
3. A time may stay refused from 3 s before to 15 s after a node's fault or clock step, or 15 s before lost journals. A time that Varve had named: only by a fault after the naming, or, for `wait --protected`, a step of all clocks. An unproven time near a node's clock step is judged as some moment.
4. `latest` may lack writes since that group's bypass, until 15 s after that fault.
5. `latest` may be dated before shipped_until within 3 s of a fault of its host or the nodes, or a stall, in bypassable groups. Its bytes are still judged.
6. "had not ended" is excused up to 60 s after that group's addition, rollback, new disk or host's kill.
7. ENOSPC is allowed on a host whose disk the checker has filled; that write may show in part, and a gap may follow.
8. A standby may lack a volume for 60 s after the checker added it, if it warns.
9. A retirement within 10 s of a node's kill may leave a gap in that group.
10. A pin made up to 15 s before a site's loss may be lost, and a bookmark 60 s before; "lost with the journals" only during such a fault; exit 6 only after damage.
11. `bisect` may name a gap's end if the write is in a gap that 2 allows. A bypass's gap may begin 200 ms after the command. Writes in a bypass are no longer "acknowledged without two nodes".
12. After a failed `mirror --once` (which still fails the run) its `latest` is not judged.

The whole-run skips that remain: the audit log after any clock step or adoption, lone writes and the report after an adoption.
Workload: --quick has near stores (the second without errors), and no gc or check. Most long runs used it.
