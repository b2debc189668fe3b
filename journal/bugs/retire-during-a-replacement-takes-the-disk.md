# A retirement took a healthy application's disk

Found by a model tester who checked a record of requests.

## How it showed

`volume retire` leaves a running splitter its disk, and fences a silent one. The application got I/O errors in two ways. The splitter was replaced while the question
was on the screen. Or the group's leader had just hung, and the splitter still waited for orders from it, while the new leader saved its writes.

## Cause

The leader acted on what the command had seen earlier, and the command took 2 s without an answer to an order for silence.

## Options

| Option | |
| --- | --- |
| Let any session of the host go on serving | A silent host's application may be running elsewhere by now |
| Wait longer for the order | Only moves the limit |
| **Judge by the log, and let the leader check what was seen** | A running splitter appends each second |

Silence counts only under one leader. The request names the session that was asked about, and the last record of one that was silent. If either has changed, nothing
is done, and the command looks and asks again. A stop that is a handover says so, and the command waits up to 30 s for the successor.

## Test and cost

`test_a_splitter_that_is_replaced_during_the_question_keeps_its_disk` and `test_a_splitter_keeps_its_disk_through_a_retirement_in_a_failover`. The request has two more fields.
