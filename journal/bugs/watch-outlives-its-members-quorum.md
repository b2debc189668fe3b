# A watch outlives its member's quorum

**Found by** repeating `EtcdTest.AWatchBreaksWhenItsMemberIsPausedOrAlone` on a busy machine. **State:** fixed.

## How it showed

That test hung for good in each of six loops, after 2 to 11 passes. A node whose watch is on such a member hears of no change until that member is back.

## The cause

A watch checked its member only after a silence of 500 ms. etcd sends a notice of progress every 500 to 550 ms, also when it has no leader, and seems to draw that period once for each stream.
If the notice always came before the timer, which a busy machine makes late, the member was never checked. `strace` showed a notice, and then a new timer, each half second.

## What was tried

| Option | Verdict |
| --- | --- |
| Blame a change to how the test pauses a member | A wrong guess: the program from before that change hung too |
| A shorter silence | Not built. It is the same race, with other odds |
| Have etcd end watches when it has no leader | Not built. Every election would have each node list everything again |
| **Check the member after whatever brings no change** | Built. It costs no more than before on an idle machine, since a member that answered within a second is not asked |

## Tests

`EtcdTest.NoticesOfProgressDoNotKeepAWatchOnAMemberThatIsAlone` has the members send their notices five times as often. It fails without the fix.
