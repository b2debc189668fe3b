# A rollback kept the bytes of a program that still had the primary open

Found by a model tester of the clients.

A program kept the primary open, and wrote through a mapping after the comparison that its open had started. `rollback` exited with 0, and the page stayed, in 2 of 2 runs.
It waited only for a comparison that was due, and beside such a program one is due every ten minutes.

One more comparison would settle nothing, since the program may write again behind it. So a rollback or a shrink is refused while the splitter knows of a writer, and the error names the process. The splitter learns of a close within a second, so it
waits 3 s before it refuses. The close then starts the comparison.

A program that holds the primary open for writing, and never writes, now blocks both. Each of the two first [searches for writers](replacement-forgets-a-known-writer.md), so it also sees one that has only just opened the primary, or has inherited it.

Two kinds stayed unseen until they closed it: a program that keeps only a mapping, and another user's, unless the splitter is root. One rule closed both: **a rollback either has looked at every process, or compares the whole primary first.**

| Option | |
| --- | --- |
| A write lease, which fails if any other opening exists | The splitter has three openings of its own, a reader would block it too, and devices have no leases |
| Count the kernel's reports of opens and closes | They are merged, and openings from before the start have none |
| Always compare first | It makes each rollback of a terabyte read a terabyte |
| **Search `/proc/*/map_files` too, and compare where that is denied** | Built. Only a rollback or a shrink searches there, since the search waits for any process that is stuck on a disk |

So a splitter without root pays a whole comparison for each rollback. A write that comes after that comparison is an outside write like one after the rollback. A writer on another machine, or in another process namespace, is beyond any search.
`test_a_rollback_keeps_nothing_that_was_written_through_a_mapping` shows both ways.

`test_a_shrink_and_a_rollback_wait_for_another_program_to_go` and the test of `OtherWriter` show it.
