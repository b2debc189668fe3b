# A client that is paused inside large writes stops another volume's large requests

Found by a model tester.

## How it showed

`nbdcopy` wrote to one volume with four connections and requests of 32 MiB, and was suspended. `qemu-io` then read 16 MiB from another volume of the group. It had no answer for all of 45 s, and got one as soon as `nbdcopy` was killed. Small requests went on. The cluster and both primaries were well.

If `nbdcopy` is killed in the first place, the read is answered at once.

## Cause

By reading: `Transmission::receive_requests` (`host/nbd/transmission.cc`) takes a write's whole buffer once its header has come, and keeps it for as long as the rest takes. Only the replies of reads are ever shed. Two such buffers fill the pool, and `Budget::Share::try_take` (`host/nbd/budget.cc`) owes a large request only to a *group* that has none. So reads of over 8 MiB and writes of over 4 MiB wait, on every volume of that group. A remote client whose machine dies inside such writes would do the same until TCP's keep-alive ends it, after two hours.

## Fix

A large request that has waited a second for its client or its disk no longer counts as its group's, but only as its volume's. A write that has wholly arrived still does, since the group's other writes would wait for the same log.
Owing one to every volume at all times would have been simpler, but a stalled group of 32 volumes would then hold a gigabyte. It costs up to 32 MiB for each volume that is stuck.

## Test

`Budget.APausedClientStopsNoOtherVolumesLargeRequestsButAStalledLogDoes`.
