# A failover in an outage of the store hid the lag

Found by a model tester.

## How it showed

After a change of leader the lag was unknown until the store returned, and `report` said `met-where-known` for a lag of three times the target.

## Cause

The lag needed a catalogue that this leader had put into the store.

## Fix

Until then it goes by etcd's catalogue, if the log has been released past that one's last news, which proves that the store has it. etcd's can be one commit ahead of the store, and would then make the lag too small.
In that case the lag stays unknown. A first attempt also gave a lag for a bucket that had gone back. So it is unknown once the store has refused the leader, and while no write waits.
It costs one early read of the log.

## Test

`Lag.OfAnUnshippedWriteIsKnownThroughAFailoverInAnOutage`.
