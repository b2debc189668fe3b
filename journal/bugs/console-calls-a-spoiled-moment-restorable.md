# The console calls a spoiled moment restorable

**Found by** a model tester of the console. **State:** fixed.

## How it showed

The picker said "can be restored" of a moment that `check` had found spoiled, and went on saying it beside a gap that had since swallowed the moment. A download that met damage failed without a word, and nothing needed attention.

## Cause

Three. The API's `point` did not ask what `group show` asks about damage. The picker asked once. And a reader that met damage told only the audit log.

## Fix

`point` refuses what `group show` lists as spoiled, by the same function. The picker asks again when the group's gaps, damage or warnings change, and every 30 s for retention.

A page cannot see a download fail, since the browser owns it. Streaming the image through the page would show it, but an image may be terabytes. So the node that meets the damage has that pack checked. The check records what it spoils, or heals it,
and then the page's answer and `status` both follow. A check with `--read-data` of the whole group was the simpler call, and would have read all of its history for one click.

## Tests

`test_the_answer_follows_a_gap_that_swallows_its_moment` and `test_a_download_that_meets_damage_is_explained_and_its_moment_refused`, in Chromium.

## Cost

"Spoiled" means that a moment *may* need the lost object, so the console offers no download of its sound volumes. `restore --volume` and the API's images still give them.

## A needless second question

The picker took the first verdicts that it saw after an answer for a change, and so asked again one refresh after each login. The answer was right either way.
But `test_picking_stepping_and_downloading` deletes its group at about that time, and then presses a button that the second answer takes away. It failed once, at a load of 160.
The picker now notes the verdicts from the start. A count of its requests in a browser went from two to one.
