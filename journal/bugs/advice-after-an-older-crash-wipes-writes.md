# The advice after an older splitter's crash wiped flushed writes

**Found by** a model tester, before 0.4.0 was released. **State:** fixed in part.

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

The rule trusts the log's end in slight doubt. If two journals had ignored their syncs, and the state directory had not yet witnessed the writes that they lost, a restore would take those from the primary too. Lost writes that it has witnessed, or strong doubt, lead to a copy and never to this refusal.

Two other messages named a restore without its price. One was for a primary's file that was removed while it is served, which is the only copy during a gap. The other was for a rollback whose comparison fails. Both now say it.

## Tests

`OlderSplitter.NoRestoreIsNamedIfNoPointHasTheLastWrite`, and `test_the_advice_after_an_older_splitters_crash_loses_no_write_and_ends_the_refusal`, which crashes a real older splitter in five situations and does what the refusal says.
