# A store that is mended first leaves a wrong spell restorable

**Found by** a model tester of the clocks. **State:** fixed.

It came with a fix of [a second pause](second-pause-refuses-all-since-the-first.md), and was in no release.

## How it shows

The nodes and the store come back from a stop with clocks 10 s slow. The host's is right. After 35 s the store's is mended, and 45 s later the nodes restart with right clocks.
The times before the store was mended restore with exit 0, and with writes that were made 10 s later.

## Cause

`start_of_odds` (`src/node/log/mistiming.cc`) dated the parting from the store's last agreement, and no longer from the restart before it. But the store had agreed only because it was as wrong.

## Options

| Option | |
| --- | --- |
| Forget an agreement when the store's clock jumps | A pause of the node looks the same, so the second pause would gain nothing. A store that drifts right never jumps |
| Ignore an agreement that a host did not share | The host may be down, and the log keeps only its last lead |
| **Date the parting from the last upset again** | Built. An agreement can now only move that date back, where there is no upset |

## Test and cost

`StoreClock.ThatIsMendedBeforeTheNodesShowsTheirWholeSpell`. The second pause's false refusal is open again.
