# A stall during a replacement holds a `gap` group's writes

**Found by** a model tester of the clients. **State:** open.

## How it shows

A host has a `gap` group and a `slow` one. The cluster stalls after the old splitter has checked it, and before the successor has attached. A write of the `gap` group waits 14.6 s, with `--max-stall 1s`. No request fails, and nothing is lost.

## Cause

Clients are held for three waits in a row: 3 s while the old splitter tries to vouch, 10 s while the successor waits for the `slow` group's volume, and 2 s while the old one starts again alone.

## Options

None was built.

| Option | |
| --- | --- |
| Limit the successor's start to the least `--max-stall` | The other two waits still break the promise, and a healthy start of many volumes would be given up |
| Take over with the volumes that have started | A successor that cannot start a volume would end a splitter that serves it |
| Hand over each group by itself | It would do, but the state directory's lock and the exchange are for the whole host |

## Test

[The case](../../tests/known_issues/hangs/stall-during-a-replacement-holds-a-gap-group.py) is expected to fail, and passes with `CONTROL=1`.
