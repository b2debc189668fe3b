# A host could void old history

Found by a model that reviewed the code. We then tried each claim against a leader in the simulated world.

## How it showed

| The claim | What a test shows |
| --- | --- |
| A host says that it is still comparing, and months later that it has found a loss | True. The gap reached back to the first word, pins too |
| It starts a rollback that never ends | It refuses only later moments, as a gap does. `status` says so, and `volume retire` ends it. No bug |
| It makes 10,000 gaps | Only in part. The shortest stretches go first, and never one with a bookmark. But a short one may hold a day's only thinned point |

Reading for the same mistake gave two more. A host that had been silent, or given up, for months could make a gap of all of them. And **any enrolled host** could add a volume to any group, say that it had last been heard years ago,
and report an outside change: that voided the group's whole history in three records.

## Cause

The log took a host's word for how far back its primary may have differed.

## Options

| Option | Verdict |
| --- | --- |
| Believe "still comparing" only in a doubt | An honest splitter says it after a resync too, and a later finding would then leave wrong moments served |
| Cut a gap off at a limit | The same: if the host is right, the moments before it lack saved writes |
| Change how `apply` reads a lapse | Journals that are replayed would give another state than their catalogues |
| **The leader stamps each lapse with a limit, and what it disputes before that is withheld** | Built (`node/log/gap_reach.h`) |

Withheld moments are refused as a gap's are, so nothing wrong is served. But retention keeps them, and `varve give-up HOST` releases them as unproven. The limit is a minute before the log last heard of the volume, or a day within a day of a recovery, and never more than a day.
The leader ignores what a host says of a new volume's past, and gaps are joined across a thinned point last.

## Tests

`GapReach.*` and `OutageMerge.AFloodOfNewGapsCostsNoThinnedPoint`.

## Cost

One field in a lapse. After an honest stop of over a day in which a primary was changed, most of the stop is withheld instead of a gap; both are listed as gaps. A host can still have old moments called unproven or suspect, which refuses none.
