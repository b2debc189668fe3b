# A rollback kept the bytes of a program that still had the primary open

Found by a model tester of the clients.

A program kept the primary open, and wrote through a mapping after the comparison that its open had started. `rollback` exited with 0, and the page stayed, in 2 of 2 runs.
It waited only for a comparison that was due, and beside such a program one is due every ten minutes.

One more comparison would settle nothing, since the program may write again behind it. So a rollback or a shrink is refused while the splitter knows of a writer, and the error names the process. The splitter learns of a close within a second, so it
waits 3 s before it refuses. The close then starts the comparison.

A program that holds the primary open for writing, and never writes, now blocks both. Each of the two first [searches for writers](replacement-forgets-a-known-writer.md), so it also sees one that has only just opened the primary, or has inherited it.

Two kinds stay unseen until they close it: another user's program, unless the splitter is root, and one that keeps only a mapping. A lease would show both, but the splitter's own opening rules one out.
[The case](../../tests/known_issues/wrong/rollback-ignores-a-known-writer.py) shows the second, and is expected to fail.

`test_a_shrink_and_a_rollback_wait_for_another_program_to_go` and the test of `OtherWriter` show it.
