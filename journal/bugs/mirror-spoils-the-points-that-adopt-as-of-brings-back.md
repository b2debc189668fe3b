# A mirror spoiled the points that `adopt --as-of` brought back

Found by a model tester.

## How it showed

Retention was shortened, and an adoption of the past undid that. The mirror said `following` and listed the old points, but they failed with 6. Its sweep then deleted the whole version of their pack.

## Cause

The mirror proves only what a catalogue adds to its last one, and judged that by writes alone. It also took any higher version of a pack for a full replacement, on a proof that was days old.

## Fix

- A catalogue of a new era, or one that retains any point which the last did not, is proved whole.
- That proof takes the first bucket's version of each pack that the mirror has hollowed, and drops the emptier ones.
- The sweep deletes a fuller version only after reading every point through the highest.

## What else was considered

The whole proof alone would have made the mirror fail for good once it had deleted the fuller pack.

The sweep at first proved each batch of deletions by itself. Audits then seldom ended between the kills of `Mirror.FollowsABusyClusterThroughKillsAndLateRequests`: 47 deletions, against 143 with one proof for the whole sweep.

## Test and cost

`Mirror.ProvesThePointsThatAnAdoptionOfThePastBringsBack`.

Each hollowed pack is read once more in the mirror. An adoption costs one walk of every group.
