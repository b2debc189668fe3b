# A refused pack was not rebuilt from the journals

Found by a model tester of 0.4.0.

## How it showed

Rot in a pack's last MiB on MinIO lost a pinned bookmark, while two journals had all its writes.

## Cause

[An earlier fix](rebuild-deletes-a-sound-pack-that-the-store-withheld.md) ended any rebuild whose directory was refused. Such a version may be sound, so it must not be deleted, and readers stopped at it.

## The fix

Readers pass over a refused version as they do over an absent one. So the pack is rebuilt as if it were absent, and nothing is deleted. The search for a version now tries each once, which also bounds two loops that could spin.

## Tests and cost

`Refused.APackIsDamageToAReaderAndIsRebuiltFromTheJournals`, and the case on MinIO. The refused version stays until the pack expires, and costs each new reader 20 s. `gc` names it.
