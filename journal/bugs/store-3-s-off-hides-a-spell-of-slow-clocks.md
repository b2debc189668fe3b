# A store that is 3 s off hides a spell of slow clocks

**Found by** a model tester of the fixes. **State:** fixed.

It is what the fix of [a group made under slow clocks](group-made-under-slow-clocks-gives-later-writes.md) leaves, and no regression.

## How it shows

All nodes are 20 s slow from a group's start, and are stepped right. The host's clock is right, and the store's is 3 s fast, so both show the spell. A time in it exits with 0, and has writes that were made 20 s later. A correction that is itself 2 s out should do the same, which was not run.

## Cause

The store's lead goes from 23 s to 3 s by a step that the leader saw. That is not under `kAgreesWithStore`, so `note_store` (`src/node/log/mistiming.cc`) keeps the odds, and forgets both `may_be_mended` and the large lead.

## Options

| Option | |
| --- | --- |
| Count a step that takes away most of the lead | A store that was 5 s off for months, and one bad step and its correction, would refuse those months |
| **Count a move of over 4 s that ends within 4 s of the store** | Built, as `comes_over`. The same rule says whether a host sides with the store, so a spell that reboots end is shown too |

A store that is over 4 s off is still [no witness](clocks-wrong-across-a-restart-mislabel-history.md#what-is-left).

## Test and cost

`StoreClock.ThatIsALittleOffStillShowsASpell`. A bad step that happens to land within 4 s of a wrong store now refuses the times since the store went wrong. It was 2 s.
