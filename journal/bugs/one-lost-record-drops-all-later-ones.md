# One lost record drops all later ones

**Found by** the simulator, in [seed 2448](../judges.md). It passed for lawful until a model tester read that. **State:** open.

## How it showed

Both copies of one unshipped write rot. The log is cut there, so every later write goes too, though two sound journals have them. That takes a pinned bookmark which needs no byte of the lost write, since the next one replaced it.

## Cause

A log is one chain, so the leader opens a gap from the first record that nobody has. It does not ask which later moments need that record.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/one-lost-record-drops-all-later-ones.py` is expected to fail.
