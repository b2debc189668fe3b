# The console says three untrue things

**Found by** a model tester, in a browser. **State:** fixed.

## How it showed

A token of 9,000 characters is pasted into the console's login. The console says that the node does not answer, though it does. It also calls a logout in another tab an expiry, and once showed a reduction of 7775 to 1 after a node had died.

## Cause

A node hangs up on a header of over 8 KiB, which a browser cannot tell from silence. `app.js` took any 401 for an expiry or a revocation.

The reduction adds up what the nodes that answer have shipped since they started. So by reading, a death can leave only a few megabytes that reduced very well. We did not see that figure again.

## Fix

The login sends nothing that is far too long for a token. A refusal for want of a token is called a logout. The reduction is unknown while a node is silent, and otherwise says how many bytes it is of.

## Test

`test_a_long_paste_a_logout_elsewhere_and_a_dead_nodes_count_are_told_truly`, and `tests/known_issues/fixed/console-says-untrue-things.py`.
