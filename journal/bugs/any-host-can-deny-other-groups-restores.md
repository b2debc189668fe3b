# Any host can deny another group its points

**Found by** a model tester, in the manual, which admitted it. **State:** fixed in part.

## How it showed

An enrolled host that has nothing to do with a group adds a volume to it, as by a slip in its command line, and dies in that first copy. From then on the group has no whole point.

## Cause

A group has no list of the hosts that may join it.

## The other volumes lost their points too

The way on was to restore the other volumes by name. We tried that on a lab, with the stranger dead in its first copy. It worked in a `slow` group. In a `gap` group every later moment was refused, and `latest` stayed
at the stranger's death, since they waited for its word. If it had stopped cleanly, they stayed unproven even after its volume was retired.

Those waits are for a gap that the host may yet report, and a volume in its first copy can open none. So a restore by name no longer waits for such a volume (`judge_only`), and neither its stop, its return nor its retirement leaves a moment unproven.
`AddedVolume.ItsHostHoldsNoPointOfAnotherBackHoweverItGoes` covers both policies, a kill, a stop, a restart and `give-up`, before and after a retirement.

## What is left

The group as a whole has no point and takes no bookmark until that copy ends or the volume is retired. Once it has ended, the stranger is a host of the group like any other, and can open gaps.

A stranger sends the same requests, with the same rights, as a second host that the manual invites. For that host, a whole restore without its volume is a wrong answer. So no rule can serve both until the cluster is told which hosts belong to a group.

Three ways were weighed against the code, and none was built.

| Option | Why not |
| --- | --- |
| Restore such a moment without the new volume | That is [the wrong answer that was fixed](added-volume-hides-saved-writes.md) in another form: the application may have saved writes there |
| Leave the volume out only while nothing has been written to it | It mends the slip, but one write brings the denial back. Every reader, the standby and the checker would need the new rule |
| Refuse a host that is new to the group, unless an administrator has named it | The manual's way to span hosts would stop working. It needs a list of hosts for each group, which is a feature |

## Test

`tests/known_issues/access/any-host-can-deny-other-groups-restores.py` is expected to fail.

## Hosts that are limited to groups

The list of hosts now exists, as [grants](../rights-by-group.md) in each host's certificate. A host that was enrolled or invited with `--groups` is refused elsewhere, and its announcement of that failure does not count against the group.
`test_a_limited_host_cannot_add_a_volume_to_another_group` covers it. A host without `--groups` keeps its rights, as the upgrade promises, so the case above still fails for it.
