# Damage in etcd that no seal covers waits for a comparison

**Found by** a model, by reading its own [fix](one-rotten-bit-in-etcd-moves-a-bookmark.md). **State:** open.

## How it showed

It has not been run. By reading, a member serves such damage for about a second after a start, and for up to ten minutes if it comes while the member runs. With fewer than a majority of sound members running, it is not found.

## Cause

A seal is part of a value. A row that a page has lost, or an erasure, leaves no value to check. `protocol` and `etcd/members` have no seal, since older programs read them. Only a comparison of the members finds these.

## What was tried

This is what that fix leaves. [Its entry](../etcd-damage.md#options) has the options. Reading everything from two members would close it, for twice the load.

## Test

None is expected to fail. `test_a_member_that_differs_where_there_is_no_seal_stops_and_is_mended` shows that the comparison finds it.
