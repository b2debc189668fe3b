# An outage of one part of the store failed a live volume's reads

Found by a model tester. It came with `9423bde3`, and was never released.

## How it showed

The store answered 503 for one sound pack for 60 s, and sent everything else. A read of `serve` got an I/O error after 31 s, and one of a volume in a fill after 48 s. Both wait out a full outage.

## Cause

[A refusal had become damage to every reader](../store-answers.md). No probe can tell a rotten object from a small part of the store that is down: only time can.

## The fix

The verdict still begins healing at once, but no longer ends a client's request. A volume in a fill waits for as long as the object is refused, as in an outage. A read of `serve` waits two minutes, so that rot [does not hang it](refused-pack-hangs-serve-and-verify.md). The start of a fill and its background work still go round the object.

A refusal is known by fixed words in the error (`is_refusal`), since its type survives neither a call to a node nor the timeline's readers. A code of its own would be cleaner, but each of the many places that ask for damage would need it too.

## Tests and cost

`RefusedOrigin.*`, `Served.AReadWaitsForARefusedObjectButNotForEver`, and the case.

During a fill, a read of a pack that is refused for good waits until the pack is healed or deleted. `serve` still fails a read after two minutes of such an outage, and `restore` after 20 s.
