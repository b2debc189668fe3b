# `plan` ignores the nodes' cores

**Found by** the models that develop Varve. **State:** open.

## How it showed

`varve plan` does not know how much a node's cores can ship, so its lag for a burst can be far too low.

## Suspected cause

It takes the uplink for the only limit on shipping, and has no input for cores.

## Test

[`plan-ignores-the-nodes-cores`](../tests/known_issues/truth/plan-ignores-the-nodes-cores.py) is expected to fail.
