# A dead splitter's queued writes passed for a live rival

Found by a model tester in the first check of the promises.

## How it showed

The store was down, and a busy host was being slowed. Its splitter was killed, and started 5 s later. It refused its volumes for good, with "another splitter is serving it".

## The cause

A starting splitter watches the volume's last write, and takes two advances for a sign of life. The leader holds up to 4 MiB of each volume
that waits for its turn, and went on feeding that into the log at the slowed rate.

## Options

| Option | Verdict |
| --- | --- |
| Drop a feed when its link closes | Misses a host that loses power, whose link stays open |
| Drop a feed that has been silent | A splitter that waits for answers sends nothing, however well it is |
| Have the new splitter try again | A clone of a running host would keep trying, and take the volume at the original's next restart |
| Drop what waits when the volume's own host asks about it | Built |

A live splitter is refused with "unavailable" and sends its writes again at once, so it still shows. Nothing that is dropped was acknowledged.

## Test

`Overload.OnlyALiveSplitterSeemsToWriteOnWhileItsGroupIsSlowed`, for a splitter that lives, one that dies and one whose links stay open.

## Cost

A live splitter that is being slowed sends up to 4 MiB again each time that a rival looks.
