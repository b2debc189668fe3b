# The ranges of a refused pack were never copied again

Found by a model tester of 0.4.0.

## How it showed

`check` named a pack that MinIO refused, but the copy from the primary failed each time, so `latest` stayed unrestorable.

## Cause

The splitter first has those ranges compared with history. For a partly overwritten piece that reads the pack, and the node took the refusal for an outage.

## The fix

[A refusal is now damage to every reader](../store-answers.md).

## Tests and cost

The case shows it on MinIO. `Refused.APackIsDamageToAReaderAndIsRebuiltFromTheJournals` shows the cause: what a plain reader gets.
