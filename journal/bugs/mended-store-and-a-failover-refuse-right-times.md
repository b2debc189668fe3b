# A mended store and a failover refuse right times

**Found by** a model tester of the fixes. **State:** fixed.

It came with the fix of [clocks that are wrong across a restart](clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

No node's clock is ever wrong. The store's and one host's are 10 s fast. The store's is mended, and 8 s later the group's leader is killed, or the group is moved. Every time since the store went wrong then exits with 5, "the nodes' clocks stepped", from the store alone too. They restored just before.

## Cause

`note_clock_of_new_epoch` (`src/node/log/mistiming.cc`) sets `may_be_mended` at any new epoch, even if the new leader has run throughout and saw no step. `note_store` then takes the store's move for the cluster's. `store_clock.h` hides the store's own jump for 30 s, which makes the window. The host, which is still ahead, is not asked again.

## Options

| Option | |
| --- | --- |
| Heed the store only if the leader has restarted | A leader that stepped just before the log's last record would hide a real spell |
| Let the new leader remember the store's jump | A follower seldom hears the store |
| Ask the host again | It may be down, or mended with the store |
| **Ask whether the change of leader can have hidden a step** | Built, as `may_hide_step` |

A step forward cannot be larger than the time from the log's last record to the new epoch. A step back cannot have happened to a leader that has kept one time since the clocks parted, or for two minutes before that record.

## Test and cost

`StoreClock.ThatIsMendedJustBeforeAMoveRefusesNothing`, in simulated time, so it always hits the window. It costs nothing.

If a step could be hidden, as in an outage that is about as long as the store was fast, two clocks still outvote the nodes'. The log then looks just as it does after a real spell.
A test showed it.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. The hosts' clock is read again after the outage. If it has not moved against the log's, the store's has, and the refusal is lifted. If the store and the hosts were wrong alike and are both mended in one outage of every node, the readings are exactly those of wrong nodes that a restart mended, and the times stay refused.

Tested by `StoreClock.ThatIsMendedInAnOutageRefusesNothingBesideAWrongHost`.

## A second model's reading

The limit is accepted. With the store and the hosts wrong alike, and mended in one outage, every reading is that of wrong nodes, whose times would give other writes. Two of the three kinds of clock are wrong, so nothing is left to decide by.
