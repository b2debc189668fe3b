# Slow clocks that two reboots mended gave later writes

Found by a model tester of the core.

## How it showed

All clocks were 10 s slow. Two nodes of three rebooted with right ones. In each group that one of those led next, a time of the spell restored with a later write.

## Cause

The new leader had seen no step. One copy had stayed up, so the epoch did not count as a restart either.

## The fix

An epoch whose leader has started since the log's last record counts as [a restart](clocks-wrong-in-two-steps-mislabel-history.md). The surviving copy could have told of the step in its seal, which is exact, but that changes the protocol, and that copy may not have seen the step yet.

## Test and cost

`Log.SlowClocksThatRebootsMendAreRefusedWhoeverLeadsNext`. Such an epoch within a day of a step refuses the times in between. Clocks that were fast could still escape, if the leader had run for less than their error when the epoch opened, and the log was no longer ahead.
[The store's clock](clocks-wrong-across-a-restart-mislabel-history.md#the-second-fix-witnesses-from-outside) is now heeded at every epoch, restart or not. No test has exactly that timing.
