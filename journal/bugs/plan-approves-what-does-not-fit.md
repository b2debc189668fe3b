# `plan` approved downloads that the link cannot carry, and too short a first copy

**Found by** a model that reviewed the design. **State:** fixed.

For the brief's estate `plan` printed 1.79 PB of downloads a month, which is 689 MB/s on a link of 400, and exited with 0. It now exits with 1, and `--downlink` describes a link that is faster that way.
That the estate does not fit is true of today's upkeep, and is not mended by this.

The first copy was taken to reduce as far as writes do. It now takes the uplink at the ratio of data at rest: 4d7h in place of 2d4h in the manual's example.

`Plan.UpkeepsDownloadsMustFitTheLink` and `Plan.TheFirstCopyTakesTheUplinkAtTheRatioOfDataAtRest` show both.
