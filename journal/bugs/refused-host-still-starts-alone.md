# A host that was refused after a move still starts alone

**Found by** a model tester. **State:** fixed.

## How it showed

The only host of a `gap` group died, and its volume was moved to another, which wrote on. The first host returned, and was refused. In the cluster's next outage the same command started alone, read old bytes and acknowledged writes.

## Cause

`Protection::fail` took the leave to go alone out of the note, but saved that only for a volume that was being served. Even then nothing waited for the save, and the process could end first.

## The fix

The note is saved for a refused start too, and the failure is reported only after that, or after a second if the state directory hangs. A start on another disk still leaves the note alone.
A host whose protection had ended, and whose volume is now another's, served its disk in an outage in the same way. The refusal now ends that too.

## Tests

`Gap.AHostThatHasHeardOfAMoveDoesNotStartAlone`, `Gap.AHostWhoseRetiredVolumeIsAnothersNowDoesNotPassThrough`, and `tests/known_issues/fixed/refused-host-still-starts-alone.py`.
