# A resize recorded zeros where a file had data

The first check by model testers found it. A larger image was copied onto a served file. The splitter copied the volume again, up to its old size. `varve volume resize`
then logged zeros for the added part, while the export showed the file's bytes, so restores differed from the volume with exit code 0.

## The cause and the fix

The splitter took for granted that `ftruncate` adds a hole, which holds only if the file is as long as the volume. Zeroing the room would have made the two agree, and
destroyed the data. So it is kept and copied, [as on a device](resize-zeroes-a-grown-device-unasked.md), where the options and the cost are.

The same assumption let a resize or a rollback to less than the file's real length cut off bytes that no point had. That is now refused, and the refusal names the size to give first.

`test_a_resize_keeps_and_protects_what_the_added_room_holds` shows both.
