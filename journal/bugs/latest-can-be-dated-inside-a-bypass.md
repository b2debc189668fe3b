# `latest` can be dated inside a bypass

**Found by** a model, by reading its own [fix](late-writes-label-passes-for-an-exact-time.md#what-is-left). **State:** open.

## How it showed

If its last write arrived late, `latest` can carry a time inside a bypass, though its bytes are a true moment from before it.

## Cause

A write is labelled when it reaches the leader, and `latest` takes the label of its last write.

## What was tried

Four designs were worked out, and none was built.

| Design | Why not |
| --- | --- |
| Date `latest` at the end of the host's last promise | A host that stalls, writes and dies before its next check leaves the same log. Its write was sent after that date, and the date names other bytes |
| Hold `latest` back to that promise | That host's saved write would be left out |
| The leader turns a stale frame away, and takes the write when it is sent again | A bypassed host would send none, so this would close it. But a frame dates itself only by the log's last time that its host had heard, which an idle log leaves old. It would cost a round trip after each idle spell, and on a slow link it might never end |
| The host logs a new promise before any write that would outlast the last one | Every write is then sent before the promise ends, so that is a true date for `latest`. But a moment is found by its label, in the catalogue, in pins and in a standby's note, and the promise's end finds the bytes before the late write. Each would need a second time |

The third needs each frame to carry the host's estimate of the log's time, as a check does.

## Test

`KnownIssue.LatestIsDatedInsideABypassIfItsLastWriteArrivedLate`.

The simulator's seed 34 of `24c72014` shows it through a standby. It has taken another course since. The host is cut off at 1.65 s, and its last writes are sent at 1.79 s. It bypasses from 3.79 s, acknowledges more, and loses power at 3.83 s.
The network heals and delivers the old writes, which are labelled 3.833 s. The standby takes that moment. Its bytes are those of 1.79 s, and it lacks what was acknowledged from 3.812 s on. Once the host is back, the gap begins at 3.55 s, and the standby goes back there.
The judge allows a restore of `latest` such a date, and was not widened to allow it a standby.

Seed 1118 of `bf077de2` shows the same, and is listed in `tests/simulator/known_seeds.h`. A write is sent at 5.697 s, and the host is cut off at 5.699 s. It bypasses from 7.71 s, and changes the volume from 7.72 s on.
The network heals at 14.154 s and delivers the old write, which is labelled 14.154015 s. The host is given up at 17.2 s. At 18.96 s the standby holds that label, with the bytes of 5.697 s to 7.72 s.
