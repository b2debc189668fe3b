# `--from latest` is refused after a late write

**Found by** its author, by reading. **State:** open.

## How it showed

`protect --from GROUP@latest` is refused if a dead host's last write reached the log late, though it was never acknowledged.

## Cause

It goes by the log's last write, and [`latest` now stops before such a one](latest-can-be-dated-inside-a-bypass.md).

## What was tried

No fix has been tried.

## Test

None: it is by reading, and no case has been written.
