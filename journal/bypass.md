# Bypass

## The problem

In a `slow` group, a cluster that is down stops every application, and nobody could free them. `group set --on-overload gap` needs a node and etcd.
The only way out was to stop the application, point it at the primary, and pay a full copy afterwards.

Going alone was built already, for `gap` groups. What makes it safe there is that the log refuses every moment after a splitter's last vouch. A `slow` group promises the
opposite: a dead host costs no moment. And a cluster cannot tell a dead host from one that is cut off and was bypassed.

## Options

| Design | Verdict |
| --- | --- |
| Always allow it, and open the gap afterwards | Serves torn groups while the host is away. It is the planted bug `bypass-a-group-across-hosts` |
| Every splitter vouches, as in a `gap` group | A dead host costs all later moments |
| Allow it where all volumes have one host's name | Two splitters can share a config, as all of the lab's do. And the host's knowledge can be stale: another may join while it is cut off |
| Know a splitter by its process | After a crash, a volume that is left out would count as another splitter's, and hold the group's moments. [Built after all](#what-a-tester-found) |
| A new policy, `--allow-bypass`, for groups across hosts | It would be `--on-overload gap` with an endless `--max-stall`. That option takes 24 h already, so the manual names it instead |
| All hosts of a group bypass together, with a code that the operator carries from one to the next | It keeps both promises for groups across hosts, with no consent beforehand. Not built: it needs a durable promise on each host, and a way to take that back |
| **The log records the right to bypass, and honours it for free only while one splitter has every volume** | Built. [The rules](../docs/design/splitter.md#bypass) |

A held volume is a volume with a `vouched_until`. So refusals, `give-up`, withheld moments, status and shipping needed no change.

## "A group on one host cannot tear" is not quite so

Three ways were found while designing, and the model has a planted bug for each.

- Its volumes come back one by one. The first would close the gap before the second had reported. A barrier in the splitter fails if the second is left out after a restart, so the log holds it.
- A second host joins during the bypass.
- A vouch that was sent before the cut arrives after either, and would end the hold.

For the last, the first idea was that a vouch which keeps the right never ends a hold. Then each volume gives the right up after every bypass, just when a second outage is likely.
The second was to number the bypasses, and let a volume's own report end its hold. With three volumes, two late reports of an earlier bypass defeat that. One time for the whole group, `one_splitter_since`, does both jobs.

## What it costs

- One case costs a `slow` group moments that it had before: its only splitter is silent without a clean stop, and a second splitter then joins while a volume stays with the first. The first may be bypassed, and no
  design could tell. Retiring or moving that volume, or giving the host up, ends the wait. The alternative was to refuse the newcomer, which holds an application hostage instead.
- A clean stop that the log hears gives the right up, so that this case needs a crash. In return such a host cannot start without the cluster. A stop during the outage keeps the right.
- The gap begins at an estimate of the log's time. Beginning at the last time heard would be simpler, but would take a bookmark made just before the outage.
- On the write path: four bytes in each reply. The right rides on the vouch that each attachment makes anyway.

By reading, `Protection::join` had an old hole: a `gap` volume that went alone during its first vouch, with journals over 65% full, went on vouching before it had lapsed. It now lapses first. No test shows the old behaviour.

## A right that no snapshot brings back

The right was a flag in the note. A state directory that went back to before its group gained another host had it again, so that host could be bypassed at its start, and the log served the other host's writes without its own.
Reading found a worse form: a snapshot from inside an earlier bypass started alone with no operator at all.

The log cannot mend it. Every group across hosts began with one splitter that had the right, so holding whoever once had it would make each dead host cost moments.

| Option | |
| --- | --- |
| Refuse every bypass at a start | Right, and the least code. But a splitter that crashes or is replaced in a long outage would hold its application again |
| Believe the note within the boot that it names | A state directory can go back without a reboot |
| A mark on the primary too | A host's snapshot has both |
| Let the right expire, and hold the first host for that long after a newcomer | It rests on the clock of a machine that has gone back, and a long outage outlasts any term |
| Let the operator say that the group has no other host | An option that frees production is added unread |
| **Keep the right in the kernel's memory too** | Built. An empty file in `/dev/shm` is made when the right is saved, and removed before it is given up. A start needs that and the note |

The kernel's keyring would do as well, but container runtimes commonly forbid its calls. A service's runtime folder is removed when it stops.

**The price is a feature.** A `slow` group's host that reboots in an outage can no longer be bypassed, and a bypass ends with a reboot. That start has exactly the disks that a reverted host has. `--on-overload gap --max-stall 24h` still boots alone, and the refusal names it.
`Bypass.StartsACrashedSplitterAndOutlastsItsNextCrash` used to cut the power, and now kills the process. `Bypass.IsRefusedOnceAStateDirectoryIsBackBeforeANewcomer` has both kinds of crash and of snapshot.

A mark belongs to one kernel and one user. If the right is given up by a splitter on another machine or under another user, with the same state directory, only the note says so. A bypass then passes if that directory goes back too, and
is used again by the first, whose splitter had crashed and whose kernel has run all the while. That has since [ended the bypass at a start](bugs/bypass-after-a-state-directory-went-back-tears-a-group.md#the-second-fix). The first option would close that, so it is no limit.

## A warning on a silent host's moments

A cut-off cluster served the moments of a bypass as the group was before it, with no word. We had called a warning useless, since a dead host's moments would get it too. But it is true of those as well, and whoever restores one wants to know when the host was last heard.

| Option | |
| --- | --- |
| Call them unproven | That says that saved writes may be missing, and a script that refuses such moments would lose a dead host's |
| Warn of every moment after the last word | A healthy host speaks once a second, so nearly every `latest` would warn |
| Wait for its next word, as in a `gap` group | Each `latest` would wait up to a second, and a reader of the store cannot wait |
| **Warn once the splitter has been silent for as long as a bypass waits** | Built. It is worked out from the state as it was stored already, and costs no write anything |

The warning must outlast the splitter's replacement, since that is when nobody will ever report. Another lineage, a move or a retirement therefore makes the silence suspect, which already means that a primary may have held bytes that history lacks.
So a recovery from a host's death now lists its downtime as suspect. The tests are `Bypass.ASilentHostsMomentsHaveAWarningUntilItHasVouched` and `Bypass.ThatIsNeverReportedKeepsAWarning`.

### What is left

The silence counts from when a record arrives. If only the answers are lost, records arrive until the bypass begins, so a restore within the next 2 s has no warning. One made later has, unless the log is lost first, as in seed 9785. A record that was held up on its way also hides the silence before it: a test found that, when a healed network delivered a killed splitter's last record.
Each record could carry the log's last time that its host had heard, and the state could keep that. It changes a stored layout, and is not built: `KnownIssue.ABypassJustAfterAHostsLastWordHasNoWarning`.

## What no design could tell

**Whether a silent host is bypassed.** Take a `slow` group on one host. In one history the host dies at noon. In the other it is cut off at noon, and bypassed. The cluster and the store get the same messages in both, so they answer alike for one o'clock.
A dead host must cost no moment, so that is served, and a bypass cannot ask first, since it is for a cluster that cannot be reached. What is served is a state that the group had, and the warning says when.
If the host then goes back to a snapshot from before its bypass, it returns with just what a dead one has, so the warning goes. Those writes are on no disk.

**A bypass on a host that has gone back with its memory.** Three histories begin with a group on one running host.

| | Then | What is promised |
| --- | --- | --- |
| 1 | The host is cut off, and bypassed | Its writes go on |
| 2 | The group gains a host. The first dies, and the second writes on | Those moments are served |
| 3 | As 2, and a snapshot of the first, with its memory, from before the newcomer, resumes cut off and is bypassed | No torn group |

The host of 3 has the memory, the disks and the messages of 1, so it must go on. The cluster of 3 has the messages of 2, so it must serve. That tears the group. A hypervisor may tell its guest of a revert, or set its clock, but need not.
Only giving up 1 or 2 avoids it, and `--on-overload gap` is that choice.

## Checks

`models/bypass.pml` has 889,879 states with two bypasses, and finds its five planted bugs. The simulator draws bypasses in about a fifth of its seeds, but not together with meddling or wild clocks.
It found one bug: if the host had been given up meanwhile, the gap began at a later failover, and the moments in between stayed points.
Seed 2971 found another. A bypass at a start had no time, so its gap began no earlier than the log's last record of that host, and the dead splitter's last one arrived only when the network healed. The report now has the time of that start.
In seed 6940 a held volume returned with an old note. The splitter took the hold for a `gap` group's leave to write alone, and its gap took back the whole downtime. It now tells the two apart.
`tests/system/test_bypass.py` runs the real programs with nodes and etcd killed, and with the host's packets dropped.

## What a tester found

A model tester found five faults within the hour.

| Fault | The rule now |
| --- | --- |
| A clone with a copy of the state directory added a volume. The log counted one splitter, and served a torn group | A splitter is its process. A session's first vouch holds the others even if it looks routine |
| A damaged `bypass` file, or a return under another name, left the bypassed moments as points | Another splitter's attachment no longer ends a volume's right to bypass: only a vouch or a clean stop does. A note that shows writes made alone counts as the report, and has its time |
| A host that started in a bypass, and restarted, took its gap back to its crash, over a pinned bookmark | The note has the time of that start. Only the host's wall clock backs it, so the moments before it stay with a warning |
| With full journals the report came at once, so a restart forgot the bypass and hung | The file keeps it until a volume is about to log again |
| A hold began just inside a newcomer's first copy, where `latest` is refused on purpose, and for good | `latest` steps back over a first copy that has ended, if that end is held |

For the first we also weighed a hash of the volumes' names, and the machine's boot id. A clone with the same list, which takes over only one of them, passes the former, and a second process on the machine the latter.
The price of the process is the one that had ruled it out. If a splitter crashes, and returns without one of its volumes, later moments wait for that volume, or for an operator. The log cannot tell that from a clone beside a bypassed original.

A state directory that goes back to before its group gained another host still allows a bypass at a start. Without the cluster, that start looks just like one after a power cut.
