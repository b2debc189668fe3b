# A shipped point could not be downloaded without a leader

Found by a model tester.

## How it showed

The download waited for two minutes, and got 503.

## Cause

The nodes' reader asks the leader before each reply.

## Fix

If no leader answers, the download reads its own open moment.

## Cost

One more call to the leader for each 8 MiB.

## Test

`tests/known_issues/fixed/download-of-a-shipped-point-needs-a-leader.py`.
