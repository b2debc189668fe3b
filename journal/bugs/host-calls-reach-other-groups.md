# A host could act on other hosts' groups

Read by a model tester in the first check of the promises, and then shown by the tests below.

## How it showed

Any enrolled host could say that a group's leader was unreachable, and have it replaced as often as it liked. It could also testify to another host's last write. With
one restarted copy on an old disk, that ends the log without saved writes.

## The cause

`log.locate` believed any host. The node that is asked often has no state of the group to check against.

## The fix

Testimony is kept by host, and a recovery believes only that of the host which the log names for the volume. So a stranger can neither forge it nor crowd it out.
A complaint is first checked in etcd, against the released state and the attachments since. That happens beside the call, and not in the group's turn, so a
stranger delays no failover. A list of hosts in the placement would have saved the reads, but existing placements lack it.

## Tests

`Identity.OnlyAHostOfTheGroupCanHaveItsLeaderReplaced` and `OnlyAVolumesHostCanTestifyForIt`.

## Cost

Up to two reads of etcd before a takeover that a host asks for. Any host may still join a group by adding a volume.
