# A refused page stopped shipping for good

Found by a model tester of 0.4.0.

## How it showed

A page of a timeline rotted on MinIO. 475 commits later the group shipped no more.

## Cause

A commit merges pages, and leaves out damaged ones. It took this refusal for an outage, and failed each time.

## The fix

[A refusal is now damage to every reader](../store-answers.md).

## Tests and cost

`EveryDamage.IsNamedAndSpoilsNoNewPoint` shows it, and so does the case, on MinIO. That one commit waits 20 s for the verdict.
