# `--resume` starts a running application again

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

After a failed `health`, `--resume` mounted PostgreSQL's file system a second time, and later points lacked committed tables.

## Cause

No run knew what an earlier one had started.

## Fix

A run notes each `start` beside the socket, with the boot's id. A later run, resumed or not, asks `health` first, and runs `stop` before another `start`. If `stop` fails or is missing, it asks the splitter whether any client is connected, and starts only if none is.

## What else was considered

`health` alone is not enough: it may be empty, or pass before any start. Clients alone are not either: a device may be attached outside the plan. A failed `stop` may mean that the mount is busy or that it is gone already, and only the splitter can tell which.

## Cost

`stop` can now run in a real recovery. One small file for each group beside the socket.

## Test

`test_a_resumption_starts_nothing_over_what_still_uses_its_volumes`.
