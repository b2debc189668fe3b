# A late record makes a right host side with a wrong store

**Found by** a model tester of the fixes. **State:** fixed.

It came with the fix of [clocks that are wrong across a restart](clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

Only the store's clock is wrong: 6 s slow. The nodes stall for about 7 s, and a host dies meanwhile and stays down. The store's clock is mended, and within 30 s the group is moved. All times since the store was wrong exit with 5, for good. The delay must match the store's error to within 2 s.

## Cause

`src/stored/format/group_state.cc` takes `host_time - record.time` for the host's lead, so the time that a `checked` record spent on its way counts as a slow clock. That stays while the host is down, and `does_a_host_side_with_store` believes it. The rest is as with [a mended store and a failover](mended-store-and-a-failover-refuse-right-times.md).

## The fix

That of [a mended store and a failover](mended-store-and-a-failover-refuse-right-times.md): a leader that has kept one time asks no host. The host's lead is still measured as it was, so the same coincidence can refuse
these times if the new leader has also just restarted. Ignoring a lead that follows a silence was the other option, but that host may be the only witness of a real spell.

The first version still failed the case: it asked that the leader had run since the clocks parted, and there they had before the group had a point.

## Test and cost

`StoreClock.ThatIsMendedJustBeforeAMoveRefusesNothing` has a store that is 6 s slow, and a host whose lead stays at that. It costs nothing.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. A host's lead is the greatest that its frames have shown over some seconds, so a late one changes nothing.

Tested by `StoreClock.ThatIsMendedInAnOutageRefusesNothingAfterALateRecord`.
