# After a step back of the clocks, a dead host went unseen

Found by a model tester of the core.

## How it showed

The clocks were corrected by ten minutes, and a host of a `gap` group died. `group show` listed no gap, `latest` from the store lacked the other host's shipped write without a warning, and `give-up` found nobody to give up.

## Cause

All three measured silence in the log's time, which gains a nanosecond a record until the clocks have caught up.

## Options

| Option | |
| --- | --- |
| Count records | An idle group has none |
| Put the leader's monotonic clock in the log | It does not outlast a failover |
| **While the log's time stands still, use other evidence** | `group show` asks the leader whom it hears. `give-up` looks twice, 2 s apart. A reader of the store allows no slack, and warns of any moment that waits |

## Test and cost

`test_a_dead_host_shows_and_can_be_given_up_while_the_logs_time_stands_still`. During such a step, `latest` from the store also warns for a healthy `gap` group, which is a fraction of a second behind.
