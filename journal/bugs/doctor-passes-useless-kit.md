# `doctor` passes a useless kit

**Found by** a model in the first check of 0.2.0. **State:** fixed.

## How it showed

Under an administrator's daily config, `doctor --kit` passed a kit that named an empty prefix, and the kit of a trial cluster. Neither restores anything of this one.

## Cause

It compared the kit's URL and key only with those of the config, and a daily config has neither. Then it checked that the kit opens some bucket (`cli/kit_check.cc`).

## Options

The first idea was to compare the bucket's label with the cluster's number. That passes a kit that still names the old copy after a move of the bucket, which is the likeliest useless kit of all.

## Fix

The kit's bucket must have the newest point that any group has shipped, under that group's id. If the cluster cannot say what it has shipped, the finding is a warning. It reads one group's catalogue, so it does not replace a drill.

## Test

`test_doctor_passes_no_kit_that_lacks_what_the_cluster_has_shipped` tries an empty prefix, another cluster with a group of the same name and later writes, and an old copy.

## Cost

About three more requests to the store.
