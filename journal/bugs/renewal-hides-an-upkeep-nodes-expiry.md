# A renewal that is not in use hides an upkeep node's expiry

**Found by** a model tester. **State:** open.

## How it showed

An upkeep node ran on a certificate with ten days left, and `doctor` warned of it. `credentials renew` on a copy of its config ended the warning at once, though the node went on working with the old certificate. security.md says that for a node "a renewal ends no warning until it is in use". It showed in three runs of three. Without the renewal the warning stays.

`renew` also tells the operator that no restart is needed: "a running splitter picks it up by itself". By reading, `varve upkeep` never reads its config again.

## Cause

By reading: nothing marks an upkeep node's certificate `in_service` (cli/upkeep.cc; node/access/credential_list.cc), so `certificate_expiries` takes the name's latest. `renew` in cli/credentials.cc knows a server by its `[etcd]` section, which upkeep.md says to delete.

## How to avoid it

After a renewal, copy the file to the upkeep node, and restart it.

## What was tried

Only the wrong advice of `renew` is mended.

## Test

`tests/known_issues/truth/renewal-hides-an-upkeep-nodes-expiry.py` is expected to fail.
