# etcd's start can miscount a member that is changing

**Found by** a model, by reading its own [fix](../etcd-voters.md#what-is-left). **State:** open.

## How it showed

A power cut in the 0.1 s in which a third etcd member runs unlisted can lose changes, beside an old disk. One that replays its log for over 5 s can count a removed member.

## Cause

Varve's list of members and Raft's cannot change in one step.

## What was tried

This is what that fix leaves. A change that is lost so is no longer lost in silence: [the node that made it](etcd-override-is-unchecked.md) finds its mark older, and no node uses that etcd.
The miscount itself stands. Two voters could wait for an invited member, but one that was never started would then keep etcd down after every power cut.

## Test

None has been written.
