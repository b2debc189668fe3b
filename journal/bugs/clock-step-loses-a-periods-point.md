# A step of the clock cost a period its point

Found by a model tester who checked a record of requests, and by one of the core.

## How it showed

The nodes' clocks were corrected by 5 s across the start of a tier's period. Thinning kept the period's first instant, which lay in the stretch that
no time may name, and deleted the rest. Refusals named that instant as the nearest point, and it was refused too.

## Cause

`point_at_or_after` skips gaps and first copies. It does not skip `mistimed`, rightly, since a bookmark or `latest` may name such a moment. But thinning and the
refusals use it for points that people will name by their time.

## Options

| Option | |
| --- | --- |
| Treat `mistimed` as an outage everywhere | Bookmarks and `latest` inside a step would be refused, and they are exact |
| Let a time name a thinned point inside a step | That time does not say when the writes were made |
| Keep only the first point that a time can name | In a bucket that was thinned already, this would delete the period's only point |
| **Keep that one, and the first point of any kind** | The two differ only in a period that begins inside a step |

The searches take a `Naming`, and refusals name only points that a time can name.

## Test and cost

`Retention.APeriodThatBeginsInAStepOfTheClockKeepsAPointThatATimeCanName`, and `APeriodsOnlyPointStaysThoughNoTimeCanNameIt` for the third option's
mistake. It costs one more point in such a period. No format changed.
