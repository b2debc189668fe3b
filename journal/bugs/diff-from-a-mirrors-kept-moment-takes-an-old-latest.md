# After a mirror's kept moment, `diff` and `bisect` took an old point for `latest`

Found by a model tester. It came with `827561a3`, and was never released.

## How it showed

From a mirror, `diff g@EXPIRED g@latest` exited with 0 and gave one changed block of five. `bisect` found a bad `latest` good. In the other order `diff` crashed.

## Cause

Naming such a moment puts the whole source on the older catalogue that retains it. The second point was resolved there, or had been opened on a catalogue that its source then left.

## The fix

Both commands walk one timeline from one moment to the other, and none need hold both. So they refuse such a moment with 5, as 0.4.0 did, and name `restore` and `serve`, which read it. To compare it, they would need a source for each moment, and a comparison of whole maps.

## Tests and cost

`Mirror.KeepsThePointsThatRetentionDropsForTheDelay`, and the case. From the store, `diff` no longer begins on a guessed catalogue.
