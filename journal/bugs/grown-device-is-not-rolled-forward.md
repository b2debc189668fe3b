# A primary that had grown was not rolled forward

A model tester of the clients found it. A device was grown under a running splitter, as the manual asks before `varve volume resize`, and the host then lost power. The next
start objected to the size, replayed nothing, and copied the device over history. The export and `latest` lacked a saved write.

## The cause

Any other size than the note's was taken for proof of a foreign write. Growing changes no byte of the volume, so it proves nothing.

## The options

| | Why not, or why |
| --- | --- |
| Open the device at the note's size, as a replacement does | No gap. But after `restore --onto` of a larger moment it would serve only part of that, and a file has no such limit |
| **After a crash, judge a grown primary as any other, and roll it forward. Then log the new size** | Built. It also covers a cloud disk that is grown while its machine is off |

The added room is copied inside a gap, as it may hold data. Before, the whole volume was. After a clean stop nothing can be missing, and a grown primary is still copied in full.

`RollForward.APrimaryThatHasGrownStillGetsItsSavedWrites` shows it.
