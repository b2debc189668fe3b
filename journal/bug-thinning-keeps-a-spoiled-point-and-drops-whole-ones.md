# Thinning kept a period's spoiled point and dropped its whole ones

Found by a model tester.

## How it showed

A pack was lost before a period began, and healed early in it. Thinning kept only the period's first instant, which exited with 6, and deleted the rest.

## Cause

Thinning never read the records of damage.

## Options

| Option | |
| --- | --- |
| Keep the first whole point in place of the first | The pack may be put back, and some points in a spoiled stretch are whole |
| **Keep both** | As for a period that begins in [a step of the clock](bug-clock-step-loses-a-periods-point.md) |

While damage is not healed, the last point before it stays too. Damage that no check has found yet cannot be allowed for. A refusal may still name a spoiled point as the nearest, since readers do not load those records.

## Test and cost

`Retention.APeriodWhoseFirstPointIsSpoiledKeepsAWholeOneToo`. Each thinning lists the records of damage in etcd.
