# `--from` overlooked two kinds of volume that it leaves behind

Found by a model tester. **State:** fixed.

## How it showed

One host started `--from g@good` beside another, and `latest` had one volume from the bookmark and one from the present, as exact.

| The other volume | Why the log did not await it |
| --- | --- |
| Had gone back to the same point before, and was written again | A volume whose disk came from that point counted as a part of this change |
| Was being written alone, in a `gap` group | The log went by its last write, and had heard of none |

## Fix

A start that takes a volume back, and that nothing awaited, now awaits both kinds.

Awaiting every written volume that came from the point would have been simpler. But in a failover the first host starts, and is written, before the second starts from the same point. That takes nothing back, and must not open a gap.

## Cost

In a `gap` group, a host that is stopped or silent must follow with `--from` or `--supersede`, even if it wrote nothing.

## Test

`OriginChange.AVolumeThatWentBackToThePointBeforeAndWasWrittenAgainMustGoBackAgain` and `OriginChange.AHostThatWritesAloneMustFollowToo`. The cases `second-from-one-point-tears-its-group.py` and
`from-beside-a-host-that-writes-alone-tears-its-group.py` failed before the fix. A retired volume is [still overlooked](from-of-a-retired-volume-tears-its-group.md).
