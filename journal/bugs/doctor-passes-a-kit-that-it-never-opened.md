# `doctor --kit` passes a kit that it never opened

**Found by** a model tester of the operator's tools. **State:** fixed.

## How it showed

Under `cluster.toml`, a kit with a wrong `store.url` got a warning and exit code 0. So did a kit without keys, under any config. Neither restores anything.

## Cause

[The earlier fix](doctor-passes-useless-kit.md) added the comparison with the cluster's newest point, but left two returns before it (`cli/kit_check.cc`).

## Fix

A kit with another URL, or with temporary keys, is tried like any other. A kit that is named with `--kit` and cannot be shown to work is a problem: it has no keys, or the cluster has not said what it has shipped.
For a kit that `doctor` only finds beside its config those stay warnings, or a site that has only temporary keys could never pass `doctor`.

## Test

`test_doctor_passes_no_kit_that_lacks_what_the_cluster_has_shipped` now tries `cluster.toml` too. `test_temporary_keys_stay_out_of_the_kit` had expected the warning, and now expects the problem.

## Cost

A new refusal, for a named kit without keys. Add temporary ones to a copy of it.
