# A stale disk that was touched becomes `latest`

**Found by** the models that develop Varve. **State:** open.

## How it showed

An old file that has been touched, or a copy of a stale device, is taken for a restored disk, and becomes `latest`.

## Suspected cause

A disk without a note is judged by its age, or by whether it was a primary before. A touch or a copy defeats both, and content alone cannot tell a stale disk from an earlier point that was restored on purpose. It is what [the check of lineage](bug-running-old-splitter-becomes-latest-at-failback.md) leaves.

## Test

[`touched-stale-disk-becomes-latest`](../tests/known_issues/wrong/touched-stale-disk-becomes-latest.py) is expected to fail. It covers the file, and not the device.
