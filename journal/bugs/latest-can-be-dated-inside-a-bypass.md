# `latest` can be dated inside a bypass

**Found by** a model, by reading its own [fix](late-writes-label-passes-for-an-exact-time.md#what-was-left). **State:** fixed.

## How it showed

If its last write arrived late, `latest` carried a time inside a bypass, though its bytes were a true moment from before it. A standby reported that time as exact.

## Cause

A write is labelled when it reaches the leader, and `latest` took the label of its last write. Two hosts left the same log. One was cut off, was bypassed, and died, and then its old write arrived. The other stalled,
came back, had a write acknowledged, and died before its next check. The first needs `latest` to end at the promise, and the second needs it to have that write.

## What was tried

Four designs were worked out and not built. Each tried to serve both hosts.

| Design | Why not |
| --- | --- |
| Date `latest` at the end of the host's last promise | A host that stalls, writes and dies before its next check leaves the same log. Its write was sent after that date, and the date names other bytes |
| Hold `latest` back to that promise | That host's saved write would be left out |
| The leader turns a stale frame away, and takes the write when it is sent again | A bypassed host would send none, so this would close it. But a frame dates itself only by the log's last time that its host had heard, which an idle log leaves old. It would cost a round trip after each idle spell, and on a slow link it might never end |
| The host logs a new promise before any write that would outlast the last one | Every write is then sent before the promise ends, so that is a true date for `latest`. But a moment is found by its label, in the catalogue, in pins and in a standby's note, and the promise's end finds the bytes before the late write. Each would need a second time |

The third needs each frame to carry the host's estimate of the log's time, as a check does. And a host that returns from a bypass must send its stale writes, ahead of the lapse that explains them.

## Fix

The second host no longer exists: **a write is acknowledged only once the log has a promise that covers its label.** So the second design became sound, and `latest` ends where the promises do. A later write was
never acknowledged, or only by a bypass, and its moments are unproven like the rest of the silence.

Each check promises 2 s, and one is sent every second, so as a rule no write waits. If one is late, the leader's answer says until when the host has promised, and the host sends a check at once.
That costs one round trip after a stall of over a second. Only the protected volumes of a splitter that may bypass wait so.

| Detail | Why |
| --- | --- |
| The answer has a time, and not a flag | Behind a queue of over 2 s every answer is late, and a copy could keep it so for ever. With the time, each promise frees the writes that waited for it |
| Only the volume's own promise counts | A step of the clocks cuts a sibling's back to that sibling's last record, which may be before this write |
| An order stops the promises of each group only until that has its verdict | It had stopped all of the host's until its end. A group whose log answers would have waited 2 s for another's |
| The state says whether a volume's splitter waits so | One up to 0.5.0 may have acknowledged a late write. That stays in `latest`, with its label, which is still refused as a time |

The first form left `wait --shipped` waiting for a dead host's late write, which no exact moment will ever have. It now waits only for what can have been acknowledged. Another host's `protect --from latest` still goes by the log's last write, so by reading it refuses such a `latest`, and names the position to give.

## Test

`LateWrite.ThatHasWaitedThroughABypassDatesNoExactMoment` is the first host, and `LateWrite.ThatWasAcknowledgedIsInLatestThoughItsHostDiesAtOnce` the second. The simulator's judge no longer allows `latest` a late write's label.

## The seeds that showed it

The simulator's seed 34 of `24c72014` shows it through a standby. It has taken another course since. The host is cut off at 1.65 s, and its last writes are sent at 1.79 s. It bypasses from 3.79 s, acknowledges more, and loses power at 3.83 s.
The network heals and delivers the old writes, which are labelled 3.833 s. The standby takes that moment. Its bytes are those of 1.79 s, and it lacks what was acknowledged from 3.812 s on. Once the host is back, the gap begins at 3.55 s, and the standby goes back there.
The judge allowed a restore of `latest` such a date, and was not widened to allow it a standby.

Seed 1118 of `bf077de2` showed the same, as did 8201590 and 8203463 of `7a430f0c`. A write is sent at 5.697 s, and the host is cut off at 5.699 s. It bypasses from 7.71 s, and changes the volume from 7.72 s on.
The network heals at 14.154 s and delivers the old write, which is labelled 14.154015 s. The host is given up at 17.2 s. At 18.96 s the standby holds that label, with the bytes of 5.697 s to 7.72 s.
