# A shrink cut off bytes that only a due comparison would have found

Found by a model tester of the clients.

Another program wrote a primary's end through a mapping, and the splitter asked for a comparison. `volume resize` cut that end off first. No point had the page, and none was marked, in 2 of 2 runs.
Only a rollback waited for such a comparison.

| Option | |
| --- | --- |
| Wait inside the order to resize | That order runs to its end and keeps clients out, so an interrupted command would shrink the volume hours later |
| **An order of its own, which is dropped when nobody waits for it** | Built. The command sends it before it reads the end back from the store, and again after that. It is the rollback's rule, so it also refuses [beside a writer](rollback-ignores-a-known-writer.md) |

A shrink after a crash, or after a device's splitter was stopped for a while, now waits for a read of the whole primary. The protocol has one more kind of order.

`test_a_shrink_and_a_rollback_wait_for_another_program_to_go` and the test of `OtherWriter` show it.
