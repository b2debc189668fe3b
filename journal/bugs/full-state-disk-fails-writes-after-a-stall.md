# A full state disk failed every write after one stall

The first check by model testers found it. A note grows by up to 32 KiB when it first has a dirty map, and there was no room for that.

Each of its two files now keeps 48 KiB allocated beyond its length. Padding the note would have written nine times as much at every checkpoint. A file system that copies on write cannot keep that promise.

`test_a_gap_needs_no_room_on_the_state_directorys_disk` shows it.
