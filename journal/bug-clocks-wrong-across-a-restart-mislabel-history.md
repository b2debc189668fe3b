# Clocks that were wrong from a restart mislabelled history

Found by a model tester of the core.

## How it showed

Nodes booted with clocks ten minutes ahead, and were corrected. A time in between restored without a write that was saved 4 s before it.

## The cause

The step forward happened while every node was down, so nobody saw it. The step back refused only the times that it stepped over. What a node knew of steps was in its memory alone.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse each outage's times | Nearly all outages have right clocks, and the times after it would still be wrong |
| After any step, refuse all back to the last restart | One bad answer from a time server would cost months |
| Never lift a refusal | A minute in 1970 would cost all of history |
| The log notes the last step and the last restart, and a step looks back a day | Built (`mistiming.h`) |

The clock is taken to be right now. A step refuses the times back to a restart of every copy, or an opposite step, within the last day. A step that undoes the last one
puts back the refusals from before that one, and adds the spell between. The note now goes before the first record with the new time, so no log ends between the two.

The first version dated a step by the next record. In an idle log that was 30 s late, which an existing test caught.

## Tests

`Log.ClocksThatWereWrongSinceARestartAreRefusedOnceTheyAreMended`, for four errors. The lifting of refusals proved unsound, and [another rule](bug-clocks-wrong-in-two-steps-mislabel-history.md) has replaced it.

## Cost

Two fields in `GroupState`. A lasting step of over a second within a day of a power cut refuses the times since, though not bookmarks or `latest`. Clocks that were wrong for over a day,
or that a restart both puts wrong and mends, are not noticed beyond the times that they step over.

## What is left

Inside the cluster there is no evidence of either. A spell between two restarts gives the same records as right clocks with outages of other lengths. A correction after a quiet day gives the same as a bad step, and nothing says when its error began.
Outside it there is some: the store's `Date` header, and the hosts' clocks. Neither is used. They are often set from the same time server, and one wrong clock there would refuse all times of every group. It would take a record of their offsets over time, and was not built.
