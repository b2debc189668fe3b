# A copy of a stale disk becomes `latest`

Open. Found by the models that develop Varve, as a part of [a touched stale disk](bug-touched-stale-disk-becomes-latest.md).

## How it shows

A volume goes on with another disk. The old one is copied, and a splitter with an empty state directory is started on the copy. It is served, and `latest` lacks all that was written since. Earlier points stay right.

## Cause

The copy has a new identity and a new time, and its bytes are those of a restored point.

## What was tried

We refused any disk that held an earlier disk's last writes and lacked later ones. That [refused healthy disks in a recovery](bug-new-filled-device-is-called-stale.md), and was taken out.

Content cannot settle it. A restore or a fill would have to tell the cluster which disk it wrote, and every other disk that lacks later writes would need `--supersede`. That would include one restored with `--from-store`, or copied after its restore.

A model tester of the host showed that the rule also missed a copy whose last writes had been trimmed. The log keeps at most three recent writes of a disk, and a trim erases those that it covers.

## Test

[The case](../tests/known_issues/wrong/copied-stale-disk-becomes-latest.py) is expected to fail.
