# A restart forgot damage that the scrub had found

Found by a model tester of 0.4.0.

## How it showed

The scrub read a rotten pack, its node was restarted, and nothing ever named the pack.

## Cause

The node kept the news in memory until the next collection. That collection then dropped its suspects before the check had run.

## The fix

The node puts the pack on record at once, and begins a check. Suspects stay in etcd until a check has ended. See [the design](../scrub-pass.md).

## Tests and cost

`Scrub.CountsNoPassThatRestartsHaveKeptFromNamingRot`.
