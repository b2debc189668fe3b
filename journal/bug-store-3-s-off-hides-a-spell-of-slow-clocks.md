# A store that is 3 s off hides a spell of slow clocks

**Found by** a model tester of the fixes. **State:** open.

It is what the fix of [a group made under slow clocks](bug-group-made-under-slow-clocks-gives-later-writes.md) leaves, and no regression.

## How it shows

All nodes are 20 s slow from a group's start, and are stepped right. The host's clock is right, and the store's is 3 s fast, so both show the spell. A time in it exits with 0, and has writes that were made 20 s later. A correction that is itself 2 s out should do the same, which was not run.

## Cause

The store's lead goes from 23 s to 3 s by a step that the leader saw. That is not under `kAgreesWithStore`, so `note_store` (`src/node/log/mistiming.cc`) keeps the odds, and forgets both `may_be_mended` and the large lead.

## Options

- Count a seen step that takes away most of the lead as a mending.
- Count any lead under `kDiffersFromStore` as agreement after a seen step.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/wrong/store-3-s-off-hides-a-spell-of-slow-clocks.py) is expected to fail, and passes with `CONTROL=1`.
