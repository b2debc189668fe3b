# One lost record drops all later ones

**Found by** the simulator, in [seed 2448](../judges.md). It passed for lawful until a model tester read that. **State:** fixed.

## How it showed

Both copies of one unshipped write rot. The log is cut there, so every later write goes too, though two sound journals have them. That takes a pinned bookmark which needs no byte of the lost write, since the next one replaced it.

## Cause

A log is one chain, so the leader opens a gap from the first record that nobody has. It does not ask which later moments need that record.

## What was tried

A fix was designed against the code, and not built. If only the payload is damaged, the entry's fields still name its volume and range. The leader could find the record that finishes overwriting that range, record a gap up to there, and ship zeros in the write's place.

| Obstacle | |
| --- | --- |
| A journal gives no damaged entry | It forgets the entry's place at the first bad read, and a scan at a start never lists it. That takes a new call of the journal, and a new request between nodes |
| The stand-in must keep the write's checksum | The log's hash and the volume's chain cover it, and the shipper's state goes to etcd. Yet every hop, and the reducer, verify the payload against it. So a record needs a new kind or field |
| The gap must be noted before any reader gets the stand-in | Otherwise the zeros pass for exact |
| A lost sector usually takes a small write's fields too | Then nothing names the range, and no later moment can be shown to be whole |

## Fix

The gap stays, and the bookmark is refused. But each copy stores the writes behind the hole as [strays](../strays.md), and `varve rescue --until` gives them up to the bookmark.

## Test

`Rescue.GivesTheWritesAfterOneThatEveryCopyHasLost`, and [the case](../../tests/known_issues/fixed/one-lost-record-drops-all-later-ones.py), which now asks for the rescued bytes.
