# A dead rollback kept clients out while the log's time stood still

Found by a model tester of operations.

## How it showed

The nodes' clocks were corrected by ten minutes, and a `rollback` was killed before it had begun. Its splitter refused clients until the clocks had caught up, and not for a minute.

## Cause

A promise ends when the log has a record past its deadline, and the log's time gains a nanosecond a record after such a step. `give-up` had [the same mistake](dead-gap-host-goes-unseen-after-a-clock-correction.md).

## Options

| Option | |
| --- | --- |
| Drop the promise after a minute of the host's clock | The command may only be paused. Its rollback would then begin on a volume that has clients, and tear the group |
| The leader remembers that it was dropped | A failover forgets it |
| Refuse a rollback that was drafted under another leader | Every failover would fail one |
| Move the log's time past the deadline | A host could push it ahead at will |
| **The splitter withdraws the promise in the log** | Built. After a minute of its own clock, its routine check carries the deadline. It drops the promise once that is committed, and no leader then lets the rollback begin |

A later rollback has a later deadline, since each record moves the time on. The log takes no withdrawal that reaches over a minute ahead, so a host cannot block rollbacks for good.

## Cost and test

One field in the check and one in the state. The minute begins anew if the splitter restarts.

`Rollback.ItsPromisesRunOutWhileTheLogsTimeStandsStill` also lets the paused command go on under a new leader.
