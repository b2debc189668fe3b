# Crashes of leaders starve shipping

**Found by** the models that develop Varve. **State:** open.

## How it showed

If a busy group's leader dies every few seconds, shipping falls behind more than in 0.2.0: by 25 to 48 s within a minute at 50 MB/s, and the lag may keep growing. Nothing is lost.

## Suspected cause

Since [a commit proves its bucket](bug-one-node-ships-to-the-old-bucket.md), it takes one more round trip after its uploads, so a leader that lives for 2.6 s commits less often. Side by side, optimised, on a busy machine, the lag reached 25, 37 and 37 s, against 3, 27 and 17 s for 0.2.0. With the proof switched off, one run gave 24 s against 37. The proof must see what was uploaded, so it cannot run beside the upload. A hedged read gained nothing. A new leader could take a smaller first batch, or use the packs that the dead one had stored. [The design's page](which-bucket-is-ours.md#the-cost) has more.

## Test

[`leader-crashes-starve-shipping`](../tests/known_issues/hangs/leader-crashes-starve-shipping.py) is expected to fail. At `-O1` on a busy machine its lag grew steadily, to 48 s. Its limit of 25 s is close, so it can pass on a quiet machine.
