# A list of points that is made again names collected moments

**Found by** a model, which [called it a limit](relisted-points-bring-back-collected-moments.md#the-limit). A model tester disputed that. **State:** open.

## How it showed

History is thinned and collected, and its policy then gains a finer tier. The store loses the list of thinned points, and the site is lost with its copy. The adopter makes that list again from today's policy, so it names moments that were collected, and `check` reports damage for good.

## Cause

The list is made again from today's policy, though it was the outcome of all earlier ones. The catalogue could carry those.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/lost-list-of-points-names-collected-moments.py` is expected to fail.
