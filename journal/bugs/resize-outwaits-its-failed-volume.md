# A resize waited two minutes for a volume that had failed

Found by the simulator: seed 704682 at `aa796c99`.

## How it showed

A host started alone on an old disk, and was told to resize it. A resize waits for the gap to end. The cluster then refused the disk as stale, and the volume failed. The resize waited out its two minutes all the same, and gave the wrong reason. The simulated operator restarts a splitter only after that, so writes were not served in time.

## Cause and fix

`Volume::wait_out_gap` looked only at whether the volume was alone, which a failed one stays. It now ends with the failure.

## Test

`Resize.ThatWaitsForAGapToEndFailsWithItsVolume`. The seed runs as before up to the failure, and then passes.
