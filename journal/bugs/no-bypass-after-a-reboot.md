# No bypass after a reboot

**Found by** a model tester, in [the design's entry](../bypass.md#a-right-that-no-snapshot-brings-back). **State:** [a limit](#a-second-models-check).

## How it showed

The only host of a `slow` group reboots while the cluster is down. `varve bypass` refuses, so its application cannot start until the cluster is back.

## Cause

Such a host has the same disks as one that went back to before its group gained another host. So a reboot ends the right to bypass.

## What was tried

We looked for a fix, and believe that none keeps the other promises.

| | The history | What is promised |
| --- | --- | --- |
| 1 | The only host reboots in an outage, and is bypassed | Its writes go on |
| 2 | The group gains a host. The first dies, and the second writes on | Those moments are served |
| 3 | As 2, and the first boots from an older snapshot, cut off, and is bypassed | No torn group |

The host has the same disks, memory and messages in 1 and 3, and the cluster the same messages in 2 and 3. So one of the three must go. Giving up 2 is what `--on-overload gap` does, and giving up 3 is a wrong answer.
A group that was declared to have one host for good would escape, since it has no 2, but that is a new setting.

## Test

`tests/known_issues/hangs/no-bypass-after-a-reboot.py` is expected to fail.

## A second model's check

**The proof holds, so this may be called a limit.** Varve refuses both histories that it cannot tell apart. We tried four ways round it.

| Design | Why it fails |
| --- | --- |
| Tell nodes that are down from a cut | A firewall can give either a refusal or silence |
| A counter outside the snapshot, in a TPM or a hypervisor | Not every host has one, and a virtual TPM can go back with its machine |
| Bypass, and report the gap afterwards | The torn moments have been served by then |
| Take the operator's word that the host has not gone back | Nothing can check it, and a wrong word tears the group |

## Nor after a restart

The proof holds for a splitter that restarts without a reboot too. Its machine may have [failed over meanwhile](bypass-after-a-state-directory-went-back-tears-a-group.md#what-that-left), and its state directory gone back with its whole file system. That leaves the same memory, disks and messages as a crash.

## Checked by a model reader

**"Nor after a restart" holds only if no process of the service outlives the splitter.** A splitter that has only stalled may be bypassed, since the right is in its memory. A small parent process could hold that right and the locks, and hand them to the splitter that it starts again.
To the cluster and to every disk that is a stall, so it is as safe.

So after a reboot this is beyond any design, and after a crash of the splitter alone it is a choice. The limits now list the first as the one, and the second as by design.
