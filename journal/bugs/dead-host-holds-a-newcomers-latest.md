# A dead host holds a newcomer's `latest` back

**Found by** a model, by reading its own [fix](one-dead-host-refuses-the-whole-group.md). **State:** [a limit](#a-second-models-check) while the host is silent, and otherwise open.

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
