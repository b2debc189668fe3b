# A primary that a killed fill had put back was rolled forward

Found by a model tester of the hosts, in what the fix of [a restore after a kill](restore-onto-after-a-kill-is-undone.md) had left.

## How it showed

The splitter was killed after bad, unflushed writes. A fill put a good point on the primary, said `filled`, and was killed too. The next start rolled all 1,600 bad pages forward, in 3 of 3 runs.

## Cause

A fill marked its files only when it exited with 0.

## Options

| Option | |
| --- | --- |
| Mark also when the copy ends | A client's next write would end the mark |
| Mark when the copy ends, and after each later write is durable | The first fix. A kill during the sync, which is most of a write's time, left no mark, and nor did a zeroing |
| Give the file a token that each note records | Needs no times, but changes the note, and says nothing to the check of lineage |
| Say only "a change is under way" during one | After a kill that would hold for ever, and no later crash of a splitter would be rolled forward |
| **Mark in the same step as each change, and before it extend the mark to a time within 0.5 s** | Built |

## Cost and tests

Two `stat` and two `setxattr` calls for each change after the copy, beside its syncs. The mark is lost only if a change takes over 0.5 s to set the file's time, and the fill is killed within that very call.

`test_a_fill_marks_only_what_it_has_written_and_does_so_at_once` fails without the fix. `OverlayLog.AMarkOutlastsAKillInAChangeButNoLaterWrite` covers the extension. See also [when a fill must not mark](finished-fill-marks-a-stale-disk.md).

Its case was expected to fail. A longer extension would only move the limit, and would cover a splitter's first writes after a quick handover. Nor can a thread renew it, since the kill ends that too.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), so it no longer matters whether a fill has left its mark. The tests are `Divergence.AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept` and `test_an_image_that_is_put_on_a_device_after_a_kill_is_kept`, which removes the mark.
