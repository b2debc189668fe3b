# Checking the promises with the new features in use

## The problem

The features before these brought most of 149 bugs, and [our own check](the-judge.md) uses no standby, mirror, fill, plan, bypass or upkeep node.
Each has tests with faults that its author chose. None had run beside the others under faults that nobody chose. A model tester who wrote none of the code did that, at `68ce619`.

| Option | |
| --- | --- |
| Extend `lab/promises` | It would stay in the repository, but it shares its authors' assumptions, and one run took 12 GB |
| **Extend a separate checker** | Chosen. It uses only the commands, the API and NBD, judges every sector of every read and image, and takes 2 GB and 1.5 cores. It is not in the repository, so nobody can repeat it from here |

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

**`status` beside a deletion.** `diagnose()` says `no-leader` of any listed group whose log gave no report, and does not ask whether the group still exists. [The case](../tests/known_issues/truth/status-beside-a-deletion.py) met it at the third and the fourth deletion.

**`upkeep-node-unused`.** Only `UpkeepClient::is_usable()` clears the trouble, and only a collection or a pack's job calls that. It does not probe for 15 s after a failure, or for ten times the time that was wasted.
[The case](../tests/known_issues/truth/upkeep-node-unused-lingers.py) first ran a collection as soon as the node was back, which showed it in one run of two. It now runs none.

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
