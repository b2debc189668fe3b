# Without etcd, nothing past an unshipped restart could be restored

**Found by** a model tester of the core. **State:** fixed.

## How it showed

All of a group's nodes restarted while the store was down. Then etcd went down, and the store returned. Writes went on, but `restore g@latest` exited with 3 after about 35 s, and blamed a healthy node. Nothing was lost.

## Cause

Positions jump at such a restart, so the log's spans have a hole. A release whose answer was lost could leave a hole too: the leader's next change of the placement read back spans without the released ones, while its own mark
stayed behind. To tell the two apart, each read across a hole asked etcd.

## Fix

| Option | Verdict |
| --- | --- |
| Take the hole for a jump if etcd does not answer | A reader would skip released writes, and give wrong bytes |
| Ask etcd only below the last release that was tried | Still fails if etcd goes down in the first release after the restart |
| Mark jumps in the placement | A new field, which older placements lack |
| Read the mark whenever a placement arrives that lacks a span that the leader still needs | Built |

etcd has just answered then. The spans now always have every record after the leader's mark, so a hole is a jump, and a read asks nobody. A record that no copy has is still checked against etcd before it is called lost.

## Tests

`WithoutEtcd.AMomentAfterARestartThatIsNotShippedIsRestored`, and `Recovery.AReleaseWhoseAnswerWasLostIsNoHoleInTheLog` for what the old check guarded.

## Cost

One more read of etcd after a release whose answer was lost.
