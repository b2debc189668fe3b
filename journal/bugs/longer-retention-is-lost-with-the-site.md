# A longer retention is lost with the site

**Found by** a model tester of the operator's tools.

## How it showed

`group set --keep-all 30d` succeeded on a quiet group, and the lag was 0. The site was lost 6 s later. The adopter had the old policy, said nothing, and its collection dropped a moment that the new policy keeps. After two quiet minutes, a change took 9 to 15 s to reach the bucket.

## Cause

A change of bookmarks hurries a commit (`publish_soon`), but a change of policy does not. It waits for the next idle commit. That period grows to a minute, and further with many groups (`GroupShipper::idle_period`).

## The fix

A leader that sees another policy in etcd than in its published catalogue commits at once, whether the group is idle or not. The command still returns before that: `varve wait --shipped` waits for it.

## Tests

`Policy.AChangeReachesTheStoreWithinSeconds`, and the case.
