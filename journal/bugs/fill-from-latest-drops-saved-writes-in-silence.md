# A fill from `latest` dropped saved writes in silence

Found by a model tester.

## How it showed

One splitter of a `gap` group was stopped. The other's disk died, and `--from shop@latest --fill` served an older moment. No command warned.

## Cause

A node resolves the point, so the warning went to that node's log.

## Fix

A `--from` of `latest`, with or without `--fill`, is refused if one of the splitter's volumes was written after it. The refusal names the position that gives those writes up. Refusing every `latest` that is held back would be simpler, but a dead host's own silence holds it back, and then nothing of that host's is missing.

## Test and cost

`OriginChange.ALatestThatLacksSavedWritesIsRefusedAndNamesItsPosition`, and `ALatestThatLacksOnlyAnotherHostsWritesNeedsNoConsent`. Such a recovery takes a second command.
