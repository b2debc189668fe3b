# A mistyped move stops a silent splitter

**Found by** its author, by reading. **State:** open.

## How it showed

`volume move` takes any host's name while the volume's splitter does not answer. If that splitter was only cut off, a slip stops its volume.

## Cause

The move is refused for a host that is not enrolled only while the splitter answers, since a recovery may move a dead host's volume to one that is enrolled later.

## What was tried

No fix has been tried.

## Test

None: it is by reading, and no case has been written.
