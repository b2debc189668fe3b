# A second jump of the clocks lifted a refusal

Found by a model tester of the core.

## How it showed

Most clocks went ten minutes ahead for a few seconds, twice. A time in the second spell restored the volume as it was before the first.

## The cause

A step forward was taken to undo a step back, and cut its times out of the refusals. The next step back did not restore them.

## The fix

Part of [one rule for wrong clocks](clocks-wrong-across-a-restart-mislabel-history.md). A step that undoes the last one exchanges the refusals for those from before it, so the fourth step returns to what the second left, and adds its own spell.

## Tests

`Log.EverySpellOfWrongClocksStaysRefused`, for five pairs of errors.

## Cost

The state holds the list of stretches twice, at most 100 each.
