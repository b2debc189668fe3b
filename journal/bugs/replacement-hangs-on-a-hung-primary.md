# A replacement hung on a hung primary

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A splitter had started past a primary that hung. `protect --replace` with the same volumes said nothing, and had not ended after 120 s.

## Cause

[The fix of the start](one-hung-primary-keeps-the-host-from-starting.md) left the successor out. It inspected and opened each primary on its event loop, with no limit.

## Options

| Option | |
| --- | --- |
| Refuse the replacement | One dead disk would block every upgrade of its host |
| Open it in the background at once | Both splitters [would race for it](replacement-drops-a-volume-whose-primary-answers.md) |
| Leave all that the old one has not opened until it has gone | A primary that was missing, and has been put back, would be absent from the result of the command that takes it up |
| **Leave those that the old one is still opening until it has gone** | Built. The inventory names them, and they start as after an ordinary start |

Any other primary is inspected and opened on another thread. If it does not answer in 15 s, the replacement is refused, and names it. That is well within the 60 s for which the old splitter waits.
Inherited descriptors are identified from the kernel's cache, which asks no disk.

## Test and cost

`test_a_successor_starts_it_when_it_answers` and `test_a_successor_that_would_add_it_is_refused`. An added disk that takes over 15 s to spin up needs a second try.
