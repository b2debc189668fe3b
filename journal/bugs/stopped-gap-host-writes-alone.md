# Restores lacked what a stopped host wrote alone

Found by the first group of model testers.

## How it showed

The splitter of a `gap` group was stopped, and started again while it could not reach the nodes. It acknowledged and flushed writes alone. A time, `latest` and a new
pinned bookmark all restored without them, with exit code 0 and a warning. Had the splitter only been cut off, they would have been refused.

## Cause

A clean stop ended the wait for the splitter's vouch, though its note still let it start alone. We knew, and called those moments unproven. The simulator had an excuse for it.

## Options

| Option | |
| --- | --- |
| No start without the cluster | A `gap` group exists so that its applications run when the cluster does not |
| Read the stored `may_start_alone` as a hold | Bookmarks that 0.2.0 has served would be refused after the upgrade |
| **The stop says that it holds later moments** | It is then a vouch up to the stop, and all that handles a silent host handles a stopped one |

Three things had to follow.

- A return within 2 s is too soon to have started alone, and still leaves nothing unproven. Otherwise each replacement of a splitter would.
- Failing back stops the splitters and then waits for shipping. So `wait --shipped` succeeds, and names the stop, if nothing was saved after it.
- Many more moments now wait for a host. That needed [withholding](retire-voids-other-hosts-shipped-writes.md) first.

## Tests and cost

`Withheld.WhatAStoppedHostWritesAloneIsInNoPoint`, `WritesBehindAStoppedHostAreNotShippedUntilItIsBack` and `AStopThatAnEarlierReleaseLoggedHoldsNothingBack`.
The simulator's excuse is gone. Its judge and that of `lab/promises` accepted any bytes for an unproven moment, and now demand a prefix of the writes.

While one host of a `gap` group is off, the whole group's later moments are refused, until it is back or given up. Its bookmarks are refused too. A stop's record has a payload.
