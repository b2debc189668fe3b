# Clocks that went wrong in two steps mislabelled history

Found by a model tester of the core.

## How it showed

The clocks stepped 10 s ahead twice, and one step mended them. A time between the first two restored without a write that was saved 2 s before it.

## Cause

The log remembered one step. This was the third patch of that logic, and each had tried to tell a bad step from a correction. Nothing can: [+15, -15, +15] is a second spell, or a restart's error with a bad step in between.

## The rule

A step, and a restart of every copy, is an *upset*. The log keeps those of the last day, and each new one refuses, for good, all since the first that it could have mended.

| Choice | Why |
| --- | --- |
| A step mends no step of its own direction | A machine that is stepped each day for its drift would never have a usable time |
| A restart counts as a step of either direction | It may have mended an earlier step unseen. Two restarts alone refuse nothing, or every power cut would |
| The day leaves out what steps and outages skip | A jump of two days would make the log forget what it mends |
| A step back also refuses the times that it went over, but for good only those that the clock then shows | With no lifting at all, a minute in 1970 costs all of history. These are before every upset, so no spell that the log knows of has touched them |
| Sixteen upsets of a kind; the newest then stands for later ones | It bounds the state, and errs toward refusing |

## Tests

`Mistiming.OnceTheClocksAreRightEveryWrongTimeIsRefusedForGood` draws 2,000 sequences of eight steps and restarts, and compares the refusals with the true time of each record. The old rule fails it. The other `Mistiming` tests bound what is refused.

## Cost

Two fields in `GroupState`, beside two that are no longer used. More times are refused: a bad step within a day of a power cut now costs the times since that, even once it is undone, and so does a power cut within a day of a step. Bookmarks and `latest` still work.
