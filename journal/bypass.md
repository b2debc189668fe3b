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
| **The log records the right to bypass, and honours it for free only while one splitter has every volume** | Built. [The rules](../docs/design/bypass.md) |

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

## What no design could tell

**A bypass that is not reported.** Take a `slow` group on one host. In one history the host dies at noon. In the other it is cut off at noon, and bypassed. The cluster and the store get the same messages in both, so they answer alike for one o'clock.
A dead host must cost no moment, so that is served. A warning would be on every dead host's moments too, and a bypass cannot ask first, since it is for a cluster that cannot be reached. What is served is a state that the group had.
A second model checked this. The cluster cannot tell, but a design could avoid it as below: give the right only to groups that accept a warning on a silent host's moments. So it stays [a known issue](../docs/known-issues.md#wrong-answers).

**A bypass after a state directory went back** stays a bug: `KnownIssue.AHostThatWentBackIsBypassedBesideANewcomer`. The host has just what it would have after a crash, and the cluster sees a dead host, so neither can tell.
But a design could avoid it, at a price: refuse every bypass at a start, or give the right only to groups that may never gain a host.

## Checks

`models/bypass.pml` has 889,879 states with two bypasses, and finds its five planted bugs. The simulator draws bypasses in about a fifth of its seeds, but not together with meddling or wild clocks.
It found one bug: if the host had been given up meanwhile, the gap began at a later failover, and the moments in between stayed points.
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
