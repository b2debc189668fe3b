# A freeze outlives its crashed splitter

**Found by** a model tester of the core. **State:** open.

## How it showed

A freeze command that outlives a killed splitter takes effect after its only thaw, so the application stays frozen.

## Suspected cause

The next start thaws at once. Its marker does not name the old command, so it can neither end it nor wait for it (`host/splitter/freezer.cc`).

## Test

[`freeze-outlives-its-crashed-splitter`](../tests/known_issues/hangs/freeze-outlives-its-crashed-splitter.py) is expected to fail.
