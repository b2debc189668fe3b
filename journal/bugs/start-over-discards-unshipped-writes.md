# Starting over discards unshipped writes

**Found by** a model tester, in the manual, which admitted it. **State:** open.

## How it showed

The bucket is emptied while saved writes wait in the journals. `adopt` starts over, and throws those away, though a standby has all that came before them. Here the journals even have every byte of a pinned bookmark.

## Cause

Those writes lie on history that is gone, so `adopt` drops them. It does so even if a standby has that history, or the writes cover the volume.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/start-over-discards-unshipped-writes.py` is expected to fail.
