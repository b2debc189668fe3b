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
| **Keep both** | As for a period that begins in [a step of the clock](clock-step-loses-a-periods-point.md) |

While damage is not healed, the last point before it stays too.

A refusal now asks a node for those records, and names the nearest points outside them, if any is left. The records are in etcd, so a reader of the store alone cannot.

## Damage that no check has found

A collection reads a pack only once, so only the scrub found a later loss, within a month. Thinning came first.

| Option | |
| --- | --- |
| Read all that a point needs before its neighbours go | It downloads every period's data once more |
| Mark and list once more before each thinning | It doubles a collection. And a check dates the end of the damage by when it ran, which is then after the period |
| Keep each period's last moment too | That is the next period's first, but for a nanosecond. It would pass the test and give nobody anything |
| **Compare the listing that a collection takes anyway with what is needed** | Built. An object that is not listed, and not there, calls for a check |

A collection lists ten times within `keep_all`, or daily in a bucket of over 50,000 objects. So a missing object is known, and the present healed, before its period is thinned.

What is left is rot, a loss since the last listing, and a period that ends between the loss and that listing. A period's end is kept as the next one's first point, so what goes is one point of the tier,
as it would if the object were lost just after the thinning. The known issue's test shortens `keep_all` before any collection has run.

## Test and cost

`Retention.APeriodWhoseFirstPointIsSpoiledKeepsAWholeOneToo` and `Nearest.PassesOverAPointThatIsKnownToBeSpoiled`. `Damage.APackThatAListingLacksIsFoundBeforeThinningDropsThePeriodsWholePoints` shows the listing.
Each thinning lists the records of damage in etcd, and a collection asks for up to 128 objects that a late listing lacks.
