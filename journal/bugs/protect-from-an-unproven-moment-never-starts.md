# `protect --from` a lost `gap` host's moment never starts, even with `--unproven`

Found by a model tester.

## How it showed

One host of a `gap` group was killed, and the other wrote on. `restore --unproven` gave a later moment. `protect --from` that moment with `--unproven` had neither served nor exited after 45 s. It said "still trying to reach the cluster: g is in a gap". So did a fill and a clone, and the clone also after the lost volume was retired. Restored disks of 1 MiB started, and those of 70 MiB did not. After `give-up` the restored disks and the fill started.

recover.md says that `protect --from` takes the option, and that it needs no `give-up`. 0.4.0 has no such option.

## Cause

The start pins its point with a bookmark. `require_restorable` in node/ship/bookmarks.cc refuses an unsettled or withheld time whatever the command accepts, and the splitter takes that for an outage.

## Fix

The pin of an origin is refused only in a gap, a rollback or before the first point. Whether the moment may be unproven was decided when it was resolved.

## Test and cost

`OriginChange.AMomentThatWaitsForALostHostIsPinnedIfItIsAccepted`.
