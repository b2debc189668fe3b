# Nodes stay apart after their clocks are corrected

**Found by** a model tester of the fixes. **State:** fixed.

It came with the fix of [one fast clock](one-fast-clock-fails-every-restore.md), and was never released.

## How it showed

The nodes' clocks stepped back to before their certificates began, their connections broke, and the clocks were corrected. Writes waited until every node was restarted.

## Cause

Handshakes went by the cluster's time alone. That had followed the step, and only another node's answer can correct it, which takes a handshake.

## Fix

A handshake takes a certificate whose dates are right by either clock. So it refuses nothing that it took before. A person's certificate still ends by the cluster's time.

## Test

[The case](../../tests/known_issues/fixed/corrected-clocks-leave-the-nodes-apart.py), and `test_nodes_meet_again_once_their_clocks_are_corrected` in `tests/system/test_clocks.py`.
