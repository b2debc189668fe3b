# An idle node died in silence

Seen once by the models that develop Varve. No log or exit code of that run was kept.

## What was tried

The ways in which `varve node` ends were read. A failure prints its error, and a removed node logs that. Two ways left nothing: SIGKILL, as from a kernel that is short of memory, and the clean stop on SIGTERM, SIGINT or SIGHUP.
On a machine that many tests share, either can come from outside. Which it was cannot be told any more.

## The fix

A node logs that a signal has stopped it, so silence now means SIGKILL or a crash, which its supervisor reports.

The units of nodes and of etcd restarted them only after a failure, and systemd counts those signals as none. They now restart always, as [the splitter's does](../kernel-device.md).

## Tests

`test_a_node_logs_that_a_signal_stopped_it` and `test_units_man_pages_and_completion`.

## Cost

The unit of a removed node starts it again, and it is refused each time, until the unit is disabled or `varve node add` lets it back in. That was so after a reboot already.

## The three writes that waited 12 s

This was the other sighting without a cause, and nothing of it was kept either. The only waits of that length on record are those of [failovers with small journals](../failover-time.md#six-seconds-with-small-journals), up to 12.1 s,
and of [120 nodes on one machine](../failover-time.md). Both were traced. That these three were among them is a guess, and no run was made for it.
