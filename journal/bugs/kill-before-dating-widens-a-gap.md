# A kill before a change is dated widens its gap

**Found by** the simulator: seed 4535 of `7a430f0c`. **State:** open.

## How it showed

Another program changed a primary while its splitter was down. The next splitter found that, and was killed at once. The gap then began over 2 s before the change, so sound moments were refused. No wrong bytes were served.

## Cause

`Replica::distrust` saves the change with the earliest time that it could have. It is dated better once the log has been heard, but only `is_change_undated_` remembers to do that, and it is in memory. A kill in between leaves the worst case.

## What was tried

Dating it again at the next start is unsafe: the first start's attachment may have cleared `may_start_alone` in the log. It needs a flag in the splitter's note, which is a change of a stored layout. That is not built.

## Test

None has been written. Only that commit replays the seed.
