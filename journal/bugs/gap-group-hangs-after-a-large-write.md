# A `gap` group hung after a large write

Found by a model tester of the commands and clients.

## How it showed

With all nodes paused, a `gap` group's first write of 32 MiB was answered after `--max-stall`, and its second only when the cluster was back. Beside a stalled `slow` group, 8 MiB were enough.

## The cause and the fix

The dead link kept the first write's buffer, which counts against the group's [reserve](gap-group-hangs-behind-a-slow-one.md). It is the cause of
[large-write-then-a-minute-of-waiting](large-write-then-a-minute-of-waiting.md), which has the options and the cost. A lapse ends the channel, and so the link gives the buffer back.

## Tests

`test_a_paused_node_keeps_no_buffer_of_a_client[all]`.
