# `history` named an encrypted moment as the last before the attack

Found by a model tester.

## How it showed

With long rows, the named point had 216 encrypted blocks. With short ones it was right.

## Cause

A span that looked calm was taken as a sum, in which its plain writes cancelled the attack's first ones.

## Fix

A first pass over the spans' sums bounds the lead from above. Wherever it could reach the threshold, every span in which it could have begun is read write by write. The rows no longer affect what the rule sees. The named moment is moved back to an exact point.

## Cost

The list of spans is walked twice, and the spans of ten minutes before a possible onset are read.

## Test

`Activity.FindsAnOnsetThatPlainWritesOfItsSpanOutweigh`, and `tests/known_issues/fixed/history-names-an-encrypted-moment-as-the-last-before.py`.

## What was tried

Reading every span with a random write is simpler, but on a real volume that is all of them.
