# Stalls and bypass: details

Rare cases and exact rules that [the manual's page](../../docs/overload.md) leaves out.

## The policy

- In a `slow` group, the splitter logs a warning once a write has waited 5 s.
- A change to `gap` frees waiting writes within about 2 s of their `--max-stall`.
- A host that was suspended, as a paused virtual machine is, waits another half second for the cluster when it wakes.
- If a `gap` group saved nothing after a clean stop, `latest` is that stop, and `wait --shipped` succeeds.

## Bypass

Nothing is bypassed if the state directory cannot record it.
A `gap` group is bypassed without waiting for `--max-stall`. The audit log has the host, the user, the time and the groups.

A splitter that starts may be an old snapshot's, from before its group gained another host. So it must reach the cluster once before it can be bypassed.

A `slow` group that gains a second splitter is protected once the first has heard of that, in about a second. If the first is silent just then, and did not stop cleanly,
it could still be bypassed. So the group's moments are refused from the newcomer's copy until the first is heard. They stay refused if it has crashed meanwhile. The newcomer's volumes restore with `--volume` throughout.

A bypass takes 2 s to begin, which is why a silent host's moments are exact for that long. `bookmark create` waits 12 s for the host before it refuses.
`latest` is dated when the host was last heard, and never inside a bypass.
