# Without a leader, a moment in a shipped gap exited with 3

**Found by** the models that develop Varve, in a unit test that was run with more seeds. **State:** fixed.

## How it showed

A group had no leader. A moment in a gap that had not shipped was refused with 4, but one in a gap that the catalogue had waited 15 s, and said that the cluster could not be reached.

## Cause

Only a moment that the catalogue shows as a point could be judged without a leader. Any other was left to the leader, who may know better.

## Fix

A gap is never taken back, so after 3 s without a leader the catalogue's word stands. Not asking at all was simpler, but a leader knows whether an open gap has ended, and so names nearer points.
A moment that is withheld or in doubt still needs the leader, since it may have been released.

## Test

`Leaderless.AGapThatIsShippedIsRefusedAsOne`.

## Cost

One more call to the leader before such a refusal.
