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

A refusal names the nearest points outside those stretches, if any is left. At first it asked a node, so a reader of the store alone could not. The leader now copies them into the catalogue, after a check and when it thins, and that request is gone.

## Damage that no check has found

A collection reads a pack only once, so only the scrub found a later loss, within a month. Thinning came first.

| Option | |
| --- | --- |
| Read all that a point needs before its neighbours go | It downloads every period's data once more |
| Mark and list once more before each thinning | It doubles a collection. And a check dates the end of the damage by when it ran, which is then after the period |
| Keep each period's last moment too | That is the next period's first, but for a nanosecond. It would pass the test and give nobody anything |
| **Compare the listing that a collection takes anyway with what is needed** | Built. An object that is not listed, and not there, calls for a check |

A collection lists ten times within `keep_all`, or daily in a bucket of over 50,000 objects. So a missing object is known, and the present healed, before its period is thinned.

That left a loss since the last listing, as when `keep_all` is shortened, and a period that ends between the loss and the check.

## The rule

**A tier chooses its points only among moments whose objects a listing has looked for, and not while a loss awaits its check.**

| Option for the first half | |
| --- | --- |
| The leader reads the map of each point that it is about to choose | A scan of every volume each hour, between two commits |
| List before every thinning | It doubles every collection |
| Hold thinning back to the last listing | `gc` would free nothing after `keep_all` is shortened |
| **Run a collection that only lists, if the last listing is older than `keep_all`** | Built. With the defaults that is never |

Our first form made thinning wait for the collector's list of suspects. But that list is emptied when a check begins, not when it ends. A missing object is now put on record at once, like any other loss, and thinning waits for records that no check has seen.

A check dates the end of the damage by when it ran, so it now also bisects for an early whole moment, in 17 scans of the group's map, and thinning keeps that. We did not move the reported end there: a later write may lean on the lost pack again, so a whole moment does not show that all later ones are.

## The limit

Rot, or a loss after that listing, can still spoil a period's only point. Take two histories that differ only in whether the store spoils an object just after Varve last read it, or just after the thinning that follows.
Varve gets the same answers in both, so it thins in both, and in the second no design that thins keeps a point. Reading every byte first would move the last look, and not remove it. The store has then destroyed what no node has, which takes a second bucket.

## Test and cost

`Retention.APeriodWhoseFirstPointIsSpoiledKeepsAWholeOneToo` and `Nearest.PassesOverAPointThatIsKnownToBeSpoiledAlsoFromTheStoreAlone`. `Damage.APackThatAListingLacksIsFoundBeforeThinningDropsThePeriodsWholePoints` shows the listing, and `Damage.APeriodKeepsAWholePointThoughAPackWasLostSinceTheLastListing` the rule. As first written, that test passed without the rule: the whole point was the last write, which is kept anyway.
Each thinning lists the records of damage in etcd, and a collection asks for up to 128 objects that a late listing lacks.

## A second model's reading

The limit is not accepted as it stands, and the row stays open. The argument holds for damage after the last look. But the last look at a pack's *bytes* can be a month before the thinning, and rot in that month can be both told and survived: read what the chosen point needs, and keep another if that fails.
The table above rejects that for its downloads, which is a trade-off. It is also Varve, and not the store, that deletes the whole points. The tests do assert the loss since the last listing, and the nearest point. The known-issue case of this name shows the rot.

## The last look

**A moment is dropped only once what it has overwritten of the point before it has been read back.** What it has not overwritten spoils both or neither, so it needs no reading.

| Option | |
| --- | --- |
| Compare a listing's checksums | A store lists what it noted at the upload, so rot changes none. Not built |
| Compare its sizes | It shows only a pack that was cut short or replaced, but it is free. Built too |
| Read the whole point | Every volume, each hour |
| Thin only behind the scrub | A month of every moment, in place of three days |
| Read each pack once, when the present stops naming it | It misses bases, and rot in the overwritten part of a pack |
| **Read what was overwritten** | Built (`node/collect/last_look.cc`) |

- The collector reads, so no commit waits. Reading takes time, so the leader is held to the plan that was looked at.
- A period goes in steps: a day's in 24. Reading from its point at each would cost 12 times the day's changes. A step in the middle reads only its own ranges, and the last reads all again.
- We first meant to leave the choice of a whole moment to a check. But a check bisects only since `all_since`, so a second tier lost its whole points even to damage that was on record. The look now finds the first whole moment itself: it draws an extent that cannot be read, goes to where that is covered, and repeats. That search has no allowance.
- The bug's own case still failed then. The moment was kept, but lay in a stretch that "may be spoiled", so nothing listed it. A check now scans each such stand-in, and cuts it out of the stretches of the packs that it does not need.
- Looking at one period after another was slower than periods of 2 s pass, and `gc` timed out in the simulator. Sixteen now go side by side.

`Damage.APeriodKeepsAWholePointThoughAPackHasRottedUnseen` has a named pack, a base, a second tier, and two rotten packs with an instant between them. `Damage.APackThatAListingShowsCutShortIsPutOnRecord` has the sizes.

### What is left

Rot after the look is the limit above. The other part is what the link has no room to read. Take two histories that differ in one overwritten byte of the point, which has rotted in the second. Only a download of that byte tells them apart, and
in the first the period must be thinned. So a design that is always right downloads every such byte, for each tier. Under even writes that is all new data once for each tier, before any base or whole frame is counted,
and an estate whose new data takes over half its link cannot do that for two tiers at any price.

Where to stop below that is a choice, and not a limit. A look stops at 5% of the link (`kShareOfLastLook`), since downloads are paid for. A group that needs less is covered whole, and a busier one from its lowest addresses up.

## A second model's check

Rot after the look is accepted as a limit: the point was whole when the others went. What the look does not reach is not, and stays an open row with no test.
That holds past the link's capacity too. A design that cannot read a period back can leave it unthinned, which costs space and loses nothing.

## Why a period does not simply wait

These follow from the rates, and none was built or measured.

| Option | |
| --- | --- |
| Wait, and go on with the look at the next collection | It closes the bug for a burst. But a group that steadily overwrites r times its allowance is thinned by 1/r hours in each hour, so the store grows for ever. With 320 groups on 400 MB/s, the allowance is 62 KB/s |
| Share the allowance by need | The same, once the estate overwrites 5% of its link |
| Leave the period whole until its tier ends | That is bounded, but with the defaults a busy group keeps every write for 30 days in place of 3 |
| No allowance | It downloads all new data about once for each tier, or more, and a collection's goal is 5% of the link. An estate that fills its link still falls behind for ever |

Each trades the bug for space or downloads that the policy did not ask for, so the row stays open. `KnownIssue.ThinningKeepsASpoiledPointAndDropsWholeOnes` shows it: the same rot is survived on a fast link, and not on a slow one.

## No allowance

Space and downloads can be had back, and a point cannot. So the allowance is gone: **a moment goes only once its point has been read back, however long that takes.**
A routine look begins no further period after a minute. The periods that it has not read stay whole, and the next collection goes on from there.
An estate that cannot keep up holds more history, for its longest tier at most, since what no tier wants needs no look.

We nearly built the mirror image. A dropped moment can be better than the point *after* it only in what was written between them. That lies in the period's own packs, which hollowing reads anyway, so it would be cheap.
But in this bug's own story the next point is whole already. The outcome would be today's, under a weaker promise.

Sparing a period showed a second way to the same loss. The leader holds `all_since` to the plan that was looked at, but kept the points of its own later plan. A point past `all_since` made the next look step over the moments before it. Such points are now dropped from the list, since every moment there is kept anyway.

`Damage.APeriodKeepsAWholePointHoweverSlowTheLink` is the former known issue, unchanged. `Damage.ALookThatRunsOutOfTimeSparesThePeriodsThatItHasNotRead` has the rest.

## A second model's check

Closed. No path drops a period unread: a look ends, fails the thinning, or spares the period. The test has the known issue's body and assertion.
The price is real, and is now among the limits: the downloads have no bound, and a slow link keeps more history than the policy asks for.
