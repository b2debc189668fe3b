# The loss of a group's journals takes writes that were shipped

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** fixed.

## How it showed

etcd failed just after a commit, whose catalogue then reached the store. The kit restored its moment as exact, and a standby took it. Every copy of the log was then lost. The gap began at the commit before, so that moment was refused with 4,
and `latest` lacked its writes, through the cluster and from the kit. The manual says that such a gap begins at the last shipped write.

## Cause

A recovery starts from the state under `released/`, which a leader writes only after it has published the catalogue. If no journal has the records in between, `lose_history()` opens the gap there, though etcd and the store have the later catalogue.

By reading there was a second route. A reader can meet a hole while the shipper already has those records in memory, and the loss was compared only with the released position too.

## Fix

An epoch that comes from disks, or follows a loss, first reads the committed catalogue (`node/log/last_commit.h`). If that has more than the log would keep, it is released, and the change of epoch begins again from there.
The swap then expects that catalogue's revision, so no commit lands in between. A leader that has found the loss itself also raises the catalogue's term, since its shipper may have the lost records in memory.

| Option | Verdict |
| --- | --- |
| Replay from the catalogue, and leave the release to the shipper | The spans would lack records after the released one. A second recovery takes that hole for a jump, and with the spans kept, each read of them notes the loss again |
| Publish the catalogue before releasing it | A failover would wait for the store |
| Only expect the revision | A leader that still runs fences again with its old term, and commits what the gap has taken |
| Raise the term in every such swap | Built first, and wrong. Readers take a write of that record to show that a leader has compared it with the bucket, so a site that had been put back served its old history. `Ownership.AClusterThatTheBucketHasOutrunGivesReadersNothingFromItsFirstMoment` caught it |
| **Release it, and fence only a leader that still runs** | Built. A dead leader's commit that etcd applies only after the swap is still taken by the gap. Nobody has been told of that one |

## Cost

One more read of etcd in such a change, and none in an ordinary failover. That release skips the bucket's proof of the commit, and if the store is down, the lag leaves that commit out until it is published. Both need every copy of some of its records to be gone.

## Test

`LostJournals.TakeNoWriteThatWasShippedAndNotYetReleased`, which failed without the fix, and [the case](../../tests/known_issues/fixed/lost-journals-take-shipped-writes.py). No test takes the second route.
