# `upkeep-node-unused` lingers

**Found by** [a model's checker](../second-checker.md#the-causes). **State:** fixed for a node that was away.

## How it showed

The upkeep node is away for one collection. It then runs, and `status` still says that it is unused.

## Cause

Only `UpkeepClient::is_usable()` clears the trouble, and only a collection or a pack's job calls that.

## Fix

The node whose collection reported a failed probe goes on probing, with the usual rests, and takes the warning back once it succeeds.

The warning still waits for the next collection if that node restarts first, or if the upkeep node passed its probe and failed a job. A probe must not end that one, or a node that fails every job would never be reported for long.

## Test

`test_the_warning_goes_once_the_upkeep_node_answers`, and `tests/known_issues/fixed/upkeep-node-unused-lingers.py`.
