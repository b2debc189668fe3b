# A move stalled after a cut had healed

Found by the models that develop Varve.

## How it showed

A follower was cut off while its answer was on the way. A move back onto it, a second after the cut had healed, held writes for 1.2 s, against the promised 1 s.

## The cause

All that the leader had sent was acknowledged by TCP, so its end of the path looked well. The far end was resending its answer ever more slowly, and later answers queued behind that.

There was a rule for it: a leader distrusts the path to a copy that is down. But it was applied four times a second, and the change of epoch ended the replicator within 20 ms of the verdict.

## The fix

| Option | Verdict |
| --- | --- |
| New links for every epoch | Handshakes in every failover, for all logs of a node at once |
| Distrust a path that has been silent when a channel leaves it | An idle log's always has been |
| Apply the rule when the replicator ends, too | Built |

A splitter had the same mistake towards a leader that it left while it awaited an answer, and now distrusts that path too.

## Tests

`DataPlane.AMoveBackWaitsForNoPathWhoseFarEndHasBackedOff`, for both. The simulated network showed any cut at both ends, so it had to learn this one. On real TCP, seven such moves held writes for 0.03 to 0.05 s.

## Cost

New links to a node that was down, or was left as leader while writes waited.
