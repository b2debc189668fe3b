# A fill from `latest` opens a gap

**Found by** a model's checker. The manual was then changed to allow it, until a model tester read that. **State:** open.

## How it showed

A splitter stops cleanly, and another fills a new disk from `latest`. No write is missing and nothing is copied, yet the group records a gap.

## Cause

Every change of disk is logged as a lapse and the end of a copy, even if nothing is to be copied.

## What was tried

These were weighed against the code, and none was built.

| Option | Why not |
| --- | --- |
| Send no lapse if nothing is dirty | Only a lapse tells the log that a disk is unfilled or unchecked. `wait --filled` would pass at once, and a failed check would not know where it began |
| Close the gap in the same batch | It is still a gap, of a nanosecond |
| A lapse that says that nothing differs | The right fix. It needs a new stored field, which an older node would take for a gap while a newer one does not, so it must wait for a cluster's switch |

## Test

`tests/known_issues/truth/fill-from-latest-opens-a-gap.py` is expected to fail.
