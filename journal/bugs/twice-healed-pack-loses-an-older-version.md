# A pack that is healed twice can lose an older version

**Found by** a model, [by reading](../upkeep.md#failed-uploads-and-the-last-version). **State:** open.

## How it showed

By reading, a pack's last version rots, and is healed again while a store that lists late runs without its disk. An older, damaged version can then be deleted, though it may have had the only sound copy of a part.

## Cause

A late listing may show the earlier upload of the last version. So it does not prove that the later one is on the same disk as a lower version that is then deleted.

## What was tried

No fix has been tried.

## Test

None: it is by reading, and has not been reproduced.
