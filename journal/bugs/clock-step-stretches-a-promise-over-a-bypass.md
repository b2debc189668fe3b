# A step of the clocks stretched a promise over a bypass

Found by a model tester, in the change that added those promises.

## How it showed

The nodes' clocks stepped back by 25 s, and a host was then bypassed. A bookmark inside the bypass restored as exact, also after the host had reported it.

## Cause

A check promises 2 s without a bypass. The host counts them on its own clock, and the log counted them on one that stood still.

## Fix

A promise that a step back overlaps, or that was made while the log's time stood still, holds only to the splitter's last record.

## Cost

While the log's time stands still, a reader of the present waits up to a second for the next check.

## Test

`tests/known_issues/fixed/clock-step-stretches-a-promise-over-a-bypass.py`.
