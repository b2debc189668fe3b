# Retention by the calendar

## The problem

An auditor asks for each month's end, for seven years, by the local clock. The nearest policy was `30d:2557d`, and a model tester found that 6 of its next 85 points fell on a month's boundary. The way round was a cron job that pinned and unpinned bookmarks in each group.

Choosing the points is easy. But thinning keeps no record of why it kept a point. It works the whole list out again each time, on whichever node leads the group. With periods counted from 1970, every node gets the same list.
With a zone, a node whose rules put the end of March an hour later finds that the hourly point after the month-end is March's last. It then deletes the month-end, for good. That needs no fault: two releases of `tzdata` are enough.

## Where the zone's rules live

These were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| The policy has a name, and each node looks it up | It loses points as above, and also when an administrator corrects the zone |
| The same, and any point at 59.999999999 s near a boundary is spared | It cannot tell the last point before a gap. A node that lacks the zone would have to spare 26 hours |
| The policy has the offsets for a century, from the command that set it | No node needs a zone. But it misses each later law until somebody sets the policy again, two hosts' `apply` see a difference where there is none, and it adds kilobytes to each catalogue |
| The policy has the POSIX rule, such as `CET-1CEST,M3.5.0,M10.5.0/3` | It is small, and misses later laws too. Morocco has no such rule |
| Each kept point is stored with its period | The list of points would get a new layout, and a lost list could not be worked out again |
| **The policy has a name. The catalogue has the offsets that thinnings have used, and only grows** | Built. Berlin takes 17 entries for eight years |

A thinning first extends the calendar to its own time, and commits it with its list. All else reads only that calendar: the question before a shortening, the mending of a lost list, and the mirror. So the first node to thin past a boundary decides where it is, and nobody moves it.

That gave a rule for a change of zone at no cost. It is one more change of the clocks, of up to 26 hours, so it loses nothing and asks nothing. A day begins when its date first shows, which also settles a midnight that is skipped, one that comes twice, a date that goes back, and a day that never was. The tests have a real zone for each.

A leader that lacks the zone fails that group's thinning, which `gc` and `status` report. Going on with the last known offset would keep the store level, but would drop the true month-end after the next change of the clocks. Space can be had back.

## Which point

It is the last nanosecond of the period, and not midnight, so that its date is the period's. The walk goes backwards from the newest point, and takes one step for each period that has any. It runs on the same six views as other tiers, so a period whose end is unproven or spoiled keeps that end and the last sound point before it.

`7y` is 7 × 365.2425 days wherever a duration is typed. That alone would let `month:2mo` drop June's end on 30 August. So a span of whole months is also counted on the calendar, and the longer of the two holds. With 365.25 days, `1461d` would have been printed as `4y`.

## The last look

Before moments are dropped, [what they overwrote of the point before them](bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md#the-last-look) is read back. The first guess was that a last point needs the mirror image, from the dropped moments to the point after them. But most of a month is dropped weeks before its last point exists.
A period's last point is the next one's first, but for a nanosecond. So the look takes it for that, and the promise is the same as for other tiers: a whole moment goes only if a whole point stays, at most one period before it. If a month-end has rotted, the first whole moment after it is kept too.

## The price

`plan` bounded a thinned point by what was uploaded in its period, and by three versions of all the volumes. For hours the first bound is near the truth. For months both are far off, since a database writes the same pages again and again.

What a point adds is what *differs* from the one before. That cannot fall as the period grows, nor grow faster than the period, so one figure bounds every tier, and several bound it better. `--measure` takes them from a quick `diff` of each group, which reads only timelines.

These are `plan`'s figures for the estate of [the manual](../docs/sizing.md), before this release's changes to upkeep. The changes are examples, and were not measured.

| Policy | `--changes` | Store | Storage, a month |
| --- | --- | --- | --- |
| The default | | 542 TB | 12,462 |
| And `month:7y` | None | 17.5 PB | 402,140 |
| | `1d:2TB` | 6.23 PB | 143,179 |
| | `1mo:18TB` | 2.17 PB | 49,979 |

## Left open

- The library reads a zone's listed changes, and not the rule that follows them. Debian's files list them until 2037. On a system whose files are built without that list, days would end an hour off for part of the year. No kept point would be lost.
- A node reads its zones once. After a change of law it needs a restart, as well as the new `tzdata`.
- `--measure` has not been run on an estate of full size. Its time follows the timelines of the longest period.

## Checked by a model reader

It found two ways to lose a promised point. Both are mended.

- A full list of bookmarks dropped its oldest scheduled one, and the next thinning then dropped that frozen point. With one each hour and `1h:180d`, every month's went on day 171. Thinning once a day made the list fill sooner too. Now the list drops first what no tier needs, and then what the finest needs.
- The whole moment that stands in for a damaged month's end expired by the tier's mean length, up to two days before its period. It now goes by the period. That has no test of its own.

The new fields also [broke the upgrade](ci.md#the-third-whole-run-of-060), which writes some groups back while the old release still reads them.
