# `upkeep-node-unused` lingers

**Found by** [a model's checker](../second-checker.md#the-causes). **State:** open.

## How it showed

The upkeep node is away for one collection. It then runs, and `status` still says that it is unused.

## Cause

Only `UpkeepClient::is_usable()` clears the trouble, and only a collection or a pack's job calls that.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/upkeep-node-unused-lingers.py` is expected to fail.
