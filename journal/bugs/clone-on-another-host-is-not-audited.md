# A clone on another host was not audited

Found by a model tester.

## How it showed

An operator gave a host `for-host-NAME`, and it read the whole group. No entry named either.

## Cause

Neither call was among those that are recorded.

## Fix

Making such a bookmark is `grant-point`. Each point that a host pins for `protect --from` is `read-history`. Since hosts and viewers can add entries, a full log now drops the oldest of whoever has the most.

## Test and cost

`Audit.NamesEveryGroupOfALongRestoreAndEachGrant`, `Audit.AFloodPushesOutOnlyItsOwnEntries` and `test_audit.py`.

One entry for each volume of a `--from`.
