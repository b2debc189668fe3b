# A crash in a resize hid a direct write

**Found by** the simulator, in one seed of about 5,000. **State:** fixed.

## How it showed

A splitter was killed 2 ms into a resize. Another program wrote the primary, and the next start rolled older bytes over that write, though the store answered.

## Cause

While the note had a resize, `Replica::has_foreign_bytes` said no without looking. But a resize changes nothing below the smaller size, and added room that holds data counts as dirty.

## Options

| Option | |
| --- | --- |
| Keep the primary as it is after such a crash | A power cut would then cost saved writes, and open a gap |
| **Look as after any other crash, up to the size that was asked for** | Built |
| Also use the known pages and the file's time | They need to be told apart from the resize's own work. Not tried, so a direct write that no roll forward meets is left to the comparison |

## Test and cost

`ForeignBytes.AreFoundAfterACrashInAResize` fails without the fix, and also shows that a power cut alone is still rolled forward. Such a start now takes as long as one after any other crash.
