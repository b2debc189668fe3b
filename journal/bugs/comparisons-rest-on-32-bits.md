# Comparisons rest on 32 bits

**Found by** a model tester, in [the entry on restores](../restoring-what-differs.md#32-bits), which alone went on to 64 bits. **State:** open.

## How it showed

A splitter compares a disk with history by 32 bits for each block. So of a terabyte that differs, one block passes in about every sixteenth comparison. Here a disk has one such block, and `protect --from` checks it and calls it right. `latest` then differs from the volume, with no gap or warning.

## Cause

A splitter compares by the timeline's checksums. That was excused by the full copy that followed, which `--from` no longer makes.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/comparisons-rest-on-32-bits.py` is expected to fail.
