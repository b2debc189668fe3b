# `drill --from-store` needed a cluster

Found by the first group of model testers.

## How it showed

A drill whose command passed exited with 2 without a config, and with 3 when the cluster was down.

## Cause

It always recorded its result.

## Options

Never recording with a kit would hide the drills that matter most from `status`. So it records if a cluster answers beforehand, and otherwise warns.

## Test and cost

`test_a_drill_with_a_kit_proves_that_kit_and_needs_no_cluster`. With a cluster that is down, the drill begins 15 s late.
