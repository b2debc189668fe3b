# A mirror's proof downloads a frame for each page

**Found by** a model tester. **State:** open.

## How it showed

Once a database's pack has been hollowed, a mirror can move 50 times its bucket's size, and publishes nothing meanwhile.

## Cause

`read_back()` in `src/node/mirror/copier.cc` has 64 MiB and no scratch file, so scattered differences fetch their bases again and again. [The stress test](../stress-of-0.5.0.md) has the figures.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/mirror-proof-downloads-a-frame-for-each-page.py`.

In its one run with 0.6.0 the case did not show the bug: its bucket had 52 MB, and the mirror moved twice that. Nothing was changed to mend it, so the row stays.
