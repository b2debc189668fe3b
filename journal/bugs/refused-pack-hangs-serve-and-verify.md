# A refused pack hung `serve`

Found by a model tester of 0.4.0.

## How it showed

A served read that needed a pack which MinIO refused had no answer in three minutes. `verify` and `restore` exited with 3, not 6.

## Cause

They took the refusal for an outage.

## The fix

[A refusal is now damage to every reader](../store-answers.md). Its code now also survives the way through a node.

## Tests and cost

`Refused.APackIsDamageToAReaderAndIsRebuiltFromTheJournals`, and the case on MinIO.
