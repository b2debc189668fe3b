# A mended store and a failover refuse right times

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [clocks that are wrong across a restart](bug-clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

No node's clock is ever wrong. The store's and one host's are 10 s fast. The store's is mended, and 8 s later the group's leader is killed, or the group is moved. Every time since the store went wrong then exits with 5, "the nodes' clocks stepped", from the store alone too. They restored just before.

## Cause

`note_clock_of_new_epoch` (`src/node/log/mistiming.cc`) sets `may_be_mended` at any new epoch, even if the new leader has run throughout and saw no step. `note_store` then takes the store's move for the cluster's. `store_clock.h` hides the store's own jump for 30 s, which makes the window. The host, which is still ahead, is not asked again.

## Options

- Set `may_be_mended` only if the leader has restarted.
- Take a jump of the store's clock against a node's monotonic one as proof that the store moved.
- Ask the host again before refusing.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/truth/mended-store-and-a-failover-refuse-right-times.py) is expected to fail, and passes with `CONTROL=1`.
