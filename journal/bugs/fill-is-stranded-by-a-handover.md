# A gap stranded a running fill

Found by the first group of model testers.

## How it showed

Two hosts of a group ran from fills. One handed over, and its start opened a gap around the moment. The other's application got I/O errors, and no command could finish
its fill, which held flushed writes. An expiry while the fill was stopped would have done the same.

## Cause

A fill opened its moment as any reader does. But once a client has written, the fill is the only copy of something, and refusing the moment destroys that. Its hold also ended five minutes after its process.

## Options

| Option | |
| --- | --- |
| Only mend the gap's reach | A real gap would strand it still |
| Open by position alone | That skips every check, retention's too |
| A reader's pin that never expires | An abandoned fill would hold history for good, unseen |
| **Keep the time, check the position, and pin a bookmark** | The bytes are those that the fill began with, and the pin is listed where people look |

A gap no longer fails a fill's reads. The fill ends, says that a gap was found, and the command exits with 4. If the position differs, the journals have lost those writes, and it is refused.
The bookmark is made in the background, so that a missing leader does not delay the start.

## Test and cost

`test_it_is_finished_through_a_gap_and_says_so` and `test_its_moment_stays_pinned_until_it_ends`. An operator may not unpin, so an administrator must remove that fill's bookmark; the command says how.
From the store alone nothing can be pinned. The plan has more fields, and older plans gain them.
