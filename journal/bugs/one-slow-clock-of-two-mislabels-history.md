# One slow clock of two mislabelled history

Found by a model tester in the first check of the promises.

## How it showed

Two of three nodes came back, one 20 s slow. Both took the slow clock, so a restore had later writes, and `status` blamed the right clock.

## The cause

A tie goes to the earlier clock, and nothing recorded that it had been a tie.

## The fix

| Option | Verdict |
| --- | --- |
| Lead no log until most clocks agree | Hosts would wait for a clock |
| Refuse up to the later clock's time | A clock that is a year fast would cost the next year |
| Refuse the log's own times while the dispute lasts, and what the clock steps over when it ends | Built |

The stretch is kept 5 s ahead of the log. Both nodes report an error while they disagree. Two nodes that agree are enough.

## Tests

`Log.TimesAreRefusedWhileTheOnlyTwoClocksDisagree`, for slow and fast clocks.

## Cost

A snapshot every 4 s in each active log during a dispute. Its times stay refused even if the earlier clock proves right.
