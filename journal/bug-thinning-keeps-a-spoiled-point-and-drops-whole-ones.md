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

While damage is not healed, the last point before it stays too. Damage that no check has found yet cannot be allowed for. Reading all that a point needs before its neighbours go would download every period's data once more. A collection's listing could at least show a missing pack early; that was not built.

A refusal now asks a node for those records, and names the nearest points outside them, if any is left. The records are in etcd, so a reader of the store alone cannot.

## Test and cost

`Retention.APeriodWhoseFirstPointIsSpoiledKeepsAWholeOneToo` and `Nearest.PassesOverAPointThatIsKnownToBeSpoiled`. Each thinning lists the records of damage in etcd.
