# The encryption alarm's pin aged while the cluster was off

Found by the first group of model testers.

## How it showed

Only an alert kept a volume's last clean moment. The nodes were started 31 days later, and the first collection deleted it.

## Cause

An alert expired by the log's time. History ages by the retention clock, which counts only the time that the nodes have run, but applying a record has no such clock.

## Options

| Option | |
| --- | --- |
| Subtract the log's silences | An idle group is silent too |
| Never expire | One forgotten alert would pin a whole old volume for good |
| **The leader dismisses old alerts when it thins, by the retention clock** | The same clock for all that expires |

That clock catches up with the wall once the group's longest retention has passed. While there is an alert, its 30 days count as such a retention.
Applying a write no longer drops old alerts. Replaying an old journal can therefore only keep an alert longer, until the next collection.

## Test and cost

`Encryption.ThePinDoesNotAgeWhileTheClusterIsOff`. An alert ends at the first collections after its 30 days, not on the second.
