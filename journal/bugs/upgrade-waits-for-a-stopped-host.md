# `varve upgrade` waits for a host that had stopped

A model tester saw it once.

## How it showed

A host with only `slow` groups had stopped cleanly, so the manual says that it is not waited for. The cluster was switched, but the command then ran until its timeout, and advised `--cancel`.

## Cause

After the switch the command waited for every host to announce the new release.

## Fix

It does not wait for the hosts that the switch found stopped, and still names them. It no longer advises `--cancel` after the switch.
Asking again after the switch would not do, since a host in the midst of its handover looks stopped too. So a command that is begun after the switch still waits, unless it is given `--without`.

## Tests

`test_a_slow_host_that_has_stopped_is_named_but_not_waited_for`.
