# A resize zeroed the room that a device had gained

A model that reviewed the code found it, and a model tester showed it: a device was grown, its added room held data, and `varve volume resize` zeroed that without
a question. No point had those bytes.

## The cause

A resize record means "what is added is zeros", and the splitter made the device agree with the record. [A grown file](resize-of-a-grown-file-parts-history.md)
had the opposite mistake. One rule now serves both: the record is made to agree with the primary.

## The options

| | Why not, or why |
| --- | --- |
| Ask, and zero on `--yes` | Scripts pass `--yes`, and there would be no way to keep the data but a full copy |
| Always copy the added room inside a gap | Every growth of a blank device would open a gap |
| Copy it with no gap, while clients still see the old size | The moments in between would have the new size and only part of the data |
| **Read the room first. From its first byte that is not zero, copy it inside a gap** | Built |

The gap is logged before the resize, so no point has the new size without the data. The dirty map cannot mark what lies beyond the volume, so the note keeps the
range in `added_data` until it can. That covers a crash at any step, and keeps a copy that was ending anyway from closing the gap.

## The cost

A blank room is read once, where a device that can zero used to take no time. Room that holds leftovers, as a thick logical volume's may, now costs a gap for as long
as its copy takes: 83 minutes for a terabyte at the default rate. The note has one more field.

`test_a_resize_keeps_and_protects_what_the_added_room_holds` and `Resize.NoPointLacksWhatTheAddedRoomHoldsAfterACrashAtAnyStep` show it.
