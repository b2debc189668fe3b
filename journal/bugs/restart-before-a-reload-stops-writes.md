# A restart before an upgrade's reload stops writes

**Found by** a model, [while it built the upgrade](../upgrade-without-a-stop.md#no-old-splitter-serves-on-after-the-switch). **State:** open.

## How it showed

The new release is installed, and two nodes of three restart before they are reloaded. Each waits for the switch, which leaves one old node, so every write waits for it too.

## Cause

Only the reload keeps a copy of the old program, so an earlier restart has only the new one.

## What was tried

Nothing was built. The package could keep the old program as it is installed.

| Where | Why not yet |
| --- | --- |
| Beside the new program | No process may remove it there, so every later start of a splitter would first ask the cluster for its release |
| In each process's directory | The package knows only the default ones, and would write as root where another user decides what a name leads to |

## Test

`tests/known_issues/hangs/restart-before-a-reload-stops-writes.py` is expected to fail.
