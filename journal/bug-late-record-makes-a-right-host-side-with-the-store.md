# A late record makes a right host side with a wrong store

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [clocks that are wrong across a restart](bug-clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

Only the store's clock is wrong: 6 s slow. The nodes stall for about 7 s, and a host dies meanwhile and stays down. The store's clock is mended, and within 30 s the group is moved. All times since the store was wrong exit with 5, for good. The delay must match the store's error to within 2 s.

## Cause

`src/stored/format/group_state.cc` takes `host_time - record.time` for the host's lead, so the time that a `checked` record spent on its way counts as a slow clock. That stays while the host is down, and `does_a_host_side_with_store` believes it. The rest is as with [a mended store and a failover](bug-mended-store-and-a-failover-refuse-right-times.md).

## Options

- Fix that bug, which may close this one too.
- Believe a host's lead only once several records agree.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/truth/late-record-makes-a-right-host-side-with-the-store.py) is expected to fail, and passes with `CONTROL=1`.
