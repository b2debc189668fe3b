# A restart before an upgrade's reload stops writes

**Found by** a model, [while it built the upgrade](../upgrade-without-a-stop.md#no-old-splitter-serves-on-after-the-switch). **State:** open.

## How it showed

The new release is installed, and two nodes of three restart before they are reloaded. Each waits for the switch, which leaves one old node, so every write waits for it too.

## Cause

Only the reload keeps a copy of the old program, so an earlier restart has only the new one.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/restart-before-a-reload-stops-writes.py` is expected to fail.
