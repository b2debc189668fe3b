# A standby never mends rot that shows as a read error

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

Each pass failed at the same block, while `--status` named the moment.

## Cause

A read error ended the comparison, and nothing was noted.

## Fix

A comparison halves a read that fails down to pages, and gives each unreadable one as text that no history has. So it differs like any other rot. Such pages are zeroed before they are written, since a write to part of one would have to read it. An old disk that the standby never wrote is not overwritten there without `--take-back`, since the error may pass.

## Cost

A disk with over 256 MiB of failed reads is given up.

## Test

`StandbySafety.MendsAPageThatCannotBeRead`.
