# The advice after an older splitter's crash wiped flushed writes

**Found by** a model tester, before 0.4.0 was released. **State:** fixed.

## How it showed

A splitter of an earlier release was killed with a write under way, and the cluster was upgraded. The new splitter refused the primary, and said to restore `latest` onto it.
Another host of the group was being copied, or was a stopped host of a `gap` group, so `latest` was long past. The restore wiped 100 flushed writes that no point had, and the next start was refused with the same advice.
In a `gap` group on one host, the crash alone made `latest` too old to end the refusal.

## Cause

The start compared the primary with the log's end, and named `latest`, which is only the last proven moment.

## Options

| Option | |
| --- | --- |
| Name the log's end by its position | It may lie in a gap, and lacks what the splitter wrote alone |
| An option that rolls forward | It brings back the writer that [was removed](../never-roll-forward.md), for one upgrade |
| Name the moment that was compared, if the log is in no doubt | Tried. An upgrade restarts every node, which leaves the log of a dead splitter in slight doubt, so no real upgrade ever got a restore |
| Name only `--supersede` | Safe, but the usual case would cost a gap, a full copy and a rollback |
| **Name a restore only if it is shown to lose nothing** | Built. The note has no write that the log lacks, and `latest` is not before the log's last write to the volume. The advice names that moment by its time |

In any other case the refusal says to restore nothing, and names only `--supersede`, which writes nothing.
If the group was in a gap, a write that was never flushed and that a power cut took is then in no point. A bare disk would have lost it too.

At first the rule trusted the log's end in slight doubt. If two journals had ignored their syncs, and the state directory had not yet witnessed the writes that they lost, the restore took those from the primary too.
No record can show such a write, so now the content must: the start compares the whole primary with history, and names a restore onto it only if each byte is history's, at the log's end or at the note's checkpoint. So that restore overwrites nothing of which the primary has the only copy.
Otherwise it names the same restore onto another disk, and `--supersede`. A page that the kernel wrote back between two of its versions also gets that answer, which is safe. Searching every version would bring back the code that was removed.
It costs one read of the primary before a refusal. A lost write that only put the checkpoint's bytes back leaves the same primary, note and log as one that was never made.

Two other messages named a restore without its price. One was for a primary's file that was removed while it is served, which is the only copy during a gap. The other was for a rollback whose comparison fails. Both now say it.

## Tests

`OlderSplitter.NoRestoreIsNamedIfNoPointHasTheLastWrite`, `OlderSplitter.NoRestoreOntoThePrimaryIsNamedIfOnlyThatHasAWrite`, and `test_the_advice_after_an_older_splitters_crash_loses_no_write_and_ends_the_refusal`, which crashes a real older splitter in five situations and does what the refusal says.
