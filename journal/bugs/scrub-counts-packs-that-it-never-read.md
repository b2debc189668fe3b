# The scrub counted packs that it never read

Found by a model tester of 0.4.0.

## How it showed

A node was killed with a rotten pack in its queue. `last_whole_pass` advanced, and `status` showed nothing.

## Cause

The cursor moved when packs were handed out.

## The fix

Each pack is awaited in etcd until a result comes, and is handed out again if no node has it. See [the design](../scrub-pass.md).

## Tests and cost

`Scrub.CountsNoPassThatRestartsHaveKeptFromNamingRot`.
