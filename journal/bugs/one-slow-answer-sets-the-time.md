# Beside many wrong clocks, one slow answer set a node's time

Found by the simulator: seed 3003 at `aa796c99`. We had suspected the judge, since the restored bytes were right. The judge was right.

## How it showed

Five of twelve clocks were wrong, the leader's among them. Its labels were 3 to 5 ms in the future for six seconds, though five right nodes answered within 0.5 ms. Those times were served as exact. With a slower node, the unit test shows 35 ms, and the bound was the longest useful round trip of 500 ms.

## Cause

With five wrong clocks on one side, the median is the outermost of the seven right ones. An answer only bounds a clock, to its round trip, and the node keeps one guess inside those bounds. The widest bounds give the outermost guess, so the slowest node decided.

## Options

| Option | |
| --- | --- |
| Let a slow answer count as the sharper one that it fits | A node whose own clock is 20 ms wrong would then pull two slow, right ones over to it |
| Drop slow answers | Under overload all are slow, and silence counts for the present time |
| **Keep the median unless most clocks rule it out** | Then take the nearest time that most allow. It changes nothing while the median is possible |

Silent nodes still count for the present time. Real clocks differ by more than a quick round trip, so bounds get 1 ms of slack if no time fits without.

## Test

`Log.OneSlowAnswerBesideManyWrongClocksDoesNotSetTheTime`. The seed passes with the fix switched on from its 21st second.
