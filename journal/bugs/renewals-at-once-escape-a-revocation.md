# Two renewals at once leave a config that a revocation does not reach

**Found by** a model tester. **State:** fixed in part. **Kind:** access.

## The promise

security.md: with the cluster down, a node's config "is checked against the bucket's revocations, and listed there". "Revoking a name also shuts out its configs that are missing from the list", and etcd refuses a revoked node's new connections.

## How it showed

The cluster is down, and two nodes' configs are renewed in parallel, as a tool for many machines would do. Both exit with 0 and no warning. The cluster starts without those two, and they are revoked by name. One renewed config still reads every key in etcd.
It is a race, and showed in three runs of five. One after the other, it showed in none of two.

## Cause

`RevocationLists::append` (src/node/access/revocation_lists.cc:139) stores number `newest_ + 1`, so the later upload replaces the earlier. `list_in_bucket` (src/cli/credentials.cc) does not read it back. etcd refuses only serials that are listed.

## Fix

Renewals with one cluster file [now take turns](renewals-at-once-lose-their-entries.md), and the case as it was found passed three times of three. It now gives each renewal its own copy of that file.

## A likely fix for the rest

Give each renewal an object of its own, named by its serial, which the nodes merge. Reading the list back after a pause, and appending again, would narrow the race but not close it.

## Test

`tests/known_issues/access/renewals-at-once-escape-a-revocation.py` is expected to fail, but not in every run.
