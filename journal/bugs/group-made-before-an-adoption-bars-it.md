# A group that is made before or during `adopt` bars it

**Found by** a model tester. **State:** fixed.

## How it showed

After the loss of etcd, `apply` before `adopt` made the groups anew. Splitters attached, and `wait --protected` passed, but nothing could ship. `adopt` then demanded their deletion, which ended protection.
A `group create` during the roll call was worse. `adopt` fenced the old cluster, and then failed for good with "there is already a group".

## Cause

Making a group never looked at the bucket or at an adoption. `adopt` looked for groups once, 7 s before it acted.

## Fix

A cluster's first group is refused if the bucket's first label is another cluster's, and any group while an adoption is under way. A store that gives no answer in 3 s is no obstacle, since a group can be made in an outage.
The group's transaction expects the owner's record as it was read. `adopt` changes that record, and only then looks for groups again. So one of the two sees the other, before the label is written.

## Cost

One GET for a cluster's first group, or 3 s if the store is down. A group that is made in such an outage still has to be deleted, which the refusal now says.

## Test

`SecondSite.MakesNoGroupUntilItHasAdopted` and `SecondSite.FencesNobodyIfAGroupIsMadeAsItBeginsToAdopt`.
