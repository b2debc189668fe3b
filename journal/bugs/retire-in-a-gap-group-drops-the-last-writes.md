# Retiring a volume of a healthy `gap` group dropped its last writes

Found by a model tester of the operator's tools.

## How it showed

`volume retire` opened a gap from the splitter's last vouch, 65 to 875 ms back. The volume's saved writes in that stretch were in no point. No fault was needed.

## Cause

A splitter that may go on alone is always a little behind with its vouches, and a retirement took that for silence.

## Options

| Option | |
| --- | --- |
| Withhold the stretch | Nothing is lost, but each ordinary retirement would need a `give-up` of a healthy host |
| Wait for a vouch that covers the present | The present has moved on by then. A write may wait for almost `--max-stall` when a vouch is sent, so no time after it is safe |
| Take a live session's retirement for a vouch | Wrong if the splitter has just gone alone |
| **Order the splitter to promise that it will not go alone** | The promise exists, for a policy that changes to `slow`. The order makes it for 10 s |

If the splitter cannot promise, the command warns, and the stretch is [withheld](retire-voids-other-hosts-shipped-writes.md).

## Test and cost

`test_a_running_splitter_vouches_before_its_volume_leaves`. The command takes up to half a second longer. If it dies after the order, and the cluster stalls
within those 10 s, that host's writes wait as in a `slow` group. The protocol has a new order.
