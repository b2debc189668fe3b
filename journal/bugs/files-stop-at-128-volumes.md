# Scratch copies failed far below the limits

Found by a model tester of the limits.

## How it showed

`mount` and `--files` failed from 129 volumes. They and `serve --writable` failed from 16 TiB, with scratch on ext4.

## Cause

Each `nbdfuse` opened four connections, and the server allows 512, or two for each volume. A scratch layer was one sparse file as long as its volume.

## Options

| Option | |
| --- | --- |
| Allow more clients | Four thousand connections, for nothing |
| **One connection for each file** | It carries many requests at once |
| A map from addresses to places in a compact file | More memory, and a second allocator |
| **A file for each TiB that is written** | The ranges and their logic stay as they are |

## Test and cost

`OverlayLog.ScratchForTheLargestVolumeNeedsNoLargeFile`, and `test_a_drill_shows_more_than_128_volumes_as_files`. The speed of one connection against four was not measured.
