# Stalls and bypass: details

Rare cases and exact rules that [the manual's page](../../docs/overload.md) leaves out.

## The policy

- In a `slow` group, the splitter logs a warning once a write has waited 5 s.
- A change to `gap` frees waiting writes within about 2 s of their `--max-stall`.
- A host that was suspended, as a paused virtual machine is, waits another half second for the cluster when it wakes.
- If a `gap` group saved nothing after a clean stop, `latest` is that stop, and `wait --shipped` succeeds.

A `gap` group's splitter also starts without the cluster, after waiting `--max-stall`, but at least 2 s and at most 15 s.

A host of a `gap` group that returns could be a snapshot of one that wrote alone:

| During its silence the splitter | Those moments are |
| --- | --- |
| Wrote alone | A gap |
| Ran all the time, or was stopped cleanly or replaced for under 2 s | Exact |
| Crashed, was stopped for longer, or was suspended | [Unproven](../../docs/recover.md#taking-an-unproven-moment). Once it is back, other hosts' volumes restore with `--volume` |
| Lost its primary or state directory, or never returns | Unproven. [Give the host up](../../docs/recover.md#when-a-host-never-returns), so that the group goes on |

## Bypass

Nothing is bypassed if the state directory cannot record it.
A `gap` group is bypassed without waiting for `--max-stall`. The audit log has the host, the user, the time and the groups.

A splitter that starts may be an old snapshot's, from before its group gained another host. So it must reach the cluster once before it can be bypassed.

A `slow` group that gains a second splitter is protected once the first has heard of that, in about a second. If the first is silent just then, and did not stop cleanly,
it could still be bypassed. So the group's moments are refused from the newcomer's copy until the first is heard. They stay refused if it has crashed meanwhile. The newcomer's volumes restore with `--volume` throughout.

A bypass takes 2 s to begin, which is why a silent host's moments are exact for that long. `bookmark create` waits 12 s for the host before it refuses.
`latest` is dated when the host was last heard, and never inside a bypass.

For each group the command reports an `outcome`: `not-needed` if its log answers, `refused`, or `bypassed`. After a refusal it exits with 1, and other groups are still bypassed.

| The host | Those moments become |
| --- | --- |
| Returns without a reboot, or after a clean stop, and was not bypassed | Exact. The splitter keeps the proof in `/dev/shm` |
| Reports a bypass | A gap, from the bypass on |
| Returns after a crash of its machine or with an older state directory, or never returns | [Unproven](../../docs/recover.md#taking-an-unproven-moment). The last point before them has the same bytes |
