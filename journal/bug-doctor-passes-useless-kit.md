# `doctor` passes a useless kit

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

`doctor --kit` passes a kit with an empty prefix, and another cluster's.

## Suspected cause

It checks that the kit opens a bucket, and not that this cluster's history is there (`cli/kit_check.cc`).

## Test

[`doctor-passes-useless-kit`](../tests/known_issues/truth/doctor-passes-useless-kit.py) is expected to fail.
