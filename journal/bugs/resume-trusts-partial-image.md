# A resumed restore trusted its partial image

Found by the first group of model testers.

## How it showed

The partial image of an interrupted restore was cut short, and the next run called it restored and verified. In a second case the same time had come to name fewer writes, after the
nodes came back on old disks, and the image mixed both histories.

## Cause

The note said how far the copy had come, and nothing looked at what was skipped.

## Options

| Option | |
| --- | --- |
| Store the position and the size | Sees those two cases, but no changed byte |
| A running digest of the image | Parts are written in no order, and are cut differently in each run |
| **Check each skipped extent against its checksum in history** | It proves the bytes, whatever happened, so no position is needed |

What fails is fetched again, and so is an extent that is only a part of a piece, since no checksum covers it. An image that is gone on with is no longer taken for blank: its holes are
punched, and its zeros are written.

## Test and cost

`test_a_partial_image_is_checked_before_it_is_trusted`. A resumed restore reads what it had written, fetches partly overwritten pieces again, and may be less sparse.

The second case, `resume-mixes-two-histories`, can no longer be set up. It needs a moment that has been read to name fewer writes later, and [such a moment is now refused](point-served-without-etcd-changes-later.md).
