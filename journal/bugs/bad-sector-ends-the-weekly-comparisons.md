# A lasting bad sector ended the weekly comparisons

Found by the models that develop Varve, by reading.

A comparison passes over what the primary cannot read, and then retries only that until it can. The schedule was consulted only while no comparison was due. So with one lasting bad sector the rest of the volume was never compared again, unless something gave cause,
and a write that left no trace stayed out of history with no point marked. `varve status` did name the sector.

| Option | |
| --- | --- |
| Call the comparison complete without that sector | It would vouch for bytes that nobody has read |
| Consult the schedule by the last complete comparison | That never moves on, so the whole volume would be read every hour |
| **Consult it by the beginning of the one that is stuck** | Built |

It costs such a volume the weekly read that any other has.

`Comparison.RunsAgainAfterAWeekThoughABadSectorHasKeptTheLastFromEnding` shows it.
