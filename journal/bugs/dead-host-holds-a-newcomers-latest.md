# A dead host holds a newcomer's `latest` back

**Found by** a model, by reading its own [fix](one-dead-host-refuses-the-whole-group.md). **State:** a [limit](#checked-by-a-model-reader).

## How it showed

A `slow` group's only splitter dies, and another joins with a volume of its own. The group's `latest` lacks the newcomer's saved writes for as long as the first is silent.

## Cause

The silent host may be bypassed, and those moments would then be torn.

## What was tried

We looked for a fix, and believe that none keeps the other promises. Take a `slow` group on one host, which falls silent at noon. At one o'clock a newcomer joins, and saves a write.

| | The first host | What is promised |
| --- | --- | --- |
| 1 | Is dead | The group's `latest` has that write |
| 2 | Is cut off, was bypassed, and has acknowledged a write | No point has the newcomer's write without that one |

The cluster gets the same messages in both, and a bypass cannot ask first. So it must give up 1, or the bypass, or refuse the newcomer's writes, which stops an application for another's fault.
A `latest` of the newcomer's volumes alone would pass for the group's, and leave the first host's out.

So the wait ends by an operator's word, when the dead host's volume is moved or retired. `--volume` has the newcomer's writes meanwhile.

## Test

`tests/known_issues/hangs/dead-host-holds-a-newcomers-latest.py` is expected to fail.

## A second model's check

**The proof holds while the first host is silent, so that may be called a limit.** Varve has evidence of doubt here, and does refuse both histories. A right to bypass that ran out would not help, since a bypass that began in time goes on without end.
Refusing the newcomer's start until the first host is given up needs the same word of an operator, and stops an application meanwhile.

It does not cover a splitter that returns without one of its volumes, as the case does with `MISSING=1`. That host is not silent, and its state directory says whether it was bypassed. By reading, it could give up the right for the missing volume too. That part stays a bug.

## A splitter that returns without a volume

To the log a restarted splitter is another one, so its first volume held those that it had yet to attach. Their moments stayed unproven if they came later, and held `latest` back if they never came. Seed 8205065 showed the first.

The right to bypass now ends with its process. A start that finds the kernel's mark, and no bypass in its state directory, says that its predecessor had no order (`was_not_bypassed`). The log then takes the right from all of that one's volumes, and holds none.
Skipping the hold wherever no other host has a volume was simpler, but it tears the group if the state directory has forgotten a bypass: `Bypass.ThatAStateDirectoryHasForgottenStillHoldsAMissingVolume`.

The tests are `Bypass.ASplitterThatOnlyCrashedHoldsNothingBackForAVolumeThatIsLateOrMissing`, and the case `crashed-splitter-holds-a-missing-volume`.

## Why no design could mend the rest

What is left is a host that *reboots* after a crash, and returns without a volume. Its state directory and the volume `a` share a disk, and `b` has its own.

| | The history | What is promised |
| --- | --- | --- |
| 1 | The host loses power, and boots without `b` | `latest` has the later writes to `a` |
| 2 | It is cut off and bypassed, and acknowledges a write to `b` alone. Its first disk goes back to a snapshot from before the bypass, and it boots without `b` | No point has a later write to `a` without that one |

Only the disk of `b` differs, and nobody can read it. So the group's moments wait until it is back or given up, and `--volume` gives `a` meanwhile.

## Checked by a model reader

**It holds, and is now a limit.** In both histories the cluster hears the same silence, and the host returns with the same state directory and the same `a`. Serving the later moments tears the group in the second.

| Tried | Why it fails |
| --- | --- |
| Note a bypass on every volume's disk before the first lone write | Those that return have gone back, and the one that has not is missing |
| Let a bypass begin only once a node has heard of it | It exists for when none can be reached |
| Leave `b` out of the group's later moments | They would pass for the group's. `--volume` gives them under their true name |
| Refuse the start without `b` | It stops an application, and frees no moment |
