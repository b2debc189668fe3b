# After `adopt`, a rollback finished to a moment that never was

A model tester who played an operator found it. A site went down during a rollback whose target had not been shipped, and etcd was lost. After `adopt`, the splitter declared its rollback again, finished it, and served the volume as protected.
8,960 of 24,576 blocks differed from the target, and 3,072 that only the primary still had were overwritten.

The note named the target by its position alone. We trusted that a lost position falls inside the next log's leap, and is refused. But every leap has the same length, from the last position that is known. If the lost log had leapt since its last
shipment, as it does when all nodes restart, both logs use the same positions. The target was then a record in the middle of the new log's copy.

The promise now keeps the target's time too, and a rollback is declared again with it. Once the volume has been copied, and so has reported its gap, the splitter asks whether that time is in a gap or before the first point. If so it changes
nothing more, and the volume waits for another rollback. It asks again after each new attachment, since a splitter may also outlive its log.

| Option | Verdict |
| --- | --- |
| Judge the target's time | Chosen |
| Refuse to declare it again | The copy must not end before the log knows of the rollback, or half of one would become a point |
| Leap by a random or a growing length | Changes what every recovery does, for the sake of one reader of old positions |
| Compare the position of that time with the target's | Exact, but needs a new call to history. It would spare only a target that lies in the gap with no write lost before it, and the point before the gap then has the same bytes |

It costs one field in the note, and one call for each volume of a rollback. A rollback that an older release began has no time in its note, and goes by the position.
The check for undoing makes all this rare, since it ships the target first. It takes `--no-undo-check`.

`Rollback.ThatLosesItsTargetWithTheJournalsTakesNoOtherRecordForIt` shows it. Its first form passed without the fix: while etcd lives, a leap begins after every position that was used. So the test now puts a position of the next log into the note.
