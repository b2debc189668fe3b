# A step of the clock stranded a fill

Found by a model tester who checked a record of requests.

## How it showed

The nodes' clocks were ten minutes fast when a fill began, and were then corrected. After a kill, the time that the fill had printed was refused for good, and no other name gave its moment.

## Cause

A time inside a step is refused because it does not say when a write was made. But this time was no reading of a clock: it was the label of a record, as a bookmark's is.

## Options

| Option | |
| --- | --- |
| Accept every time with nine decimals | People paste those from application logs |
| A new syntax for labels | The manual's procedure would still fail |
| **A time that equals that of unfinished work names that work's moment** | It holds for a fill's plan, a restore's progress, and an encryption alert |

## Test and cost

`test_it_goes_on_after_the_clocks_have_stepped_back_over_its_moment`, and `Point.ATimeThatTheClocksSteppedOverIsRefusedButLatestIsNot`. It cost nothing.
