# Failed tries at an epoch filled a journal for good

Found by a model tester in the first check of the promises.

## How it showed

Of two nodes, one restarted on a full disk. The other tried to open an epoch five times a second, and kept each try's snapshot. Those filled its journal and the room for
opening epochs, so it refused every epoch itself, also after the other disk had room, and after a restart.

## The cause

Only a later epoch showed that a try was dead. A copy cannot just drop one: its swap may still be on the way to etcd.

## Options

| Option | Verdict |
| --- | --- |
| Drop a try after a time | A timer would decide whether a chosen epoch has its snapshot |
| The node that tried says that it has given up | It does not know after a swap that timed out, forgets in a restart, and cannot mend a journal that is already full |
| A copy calls the tries off in etcd, and then drops them | Built |

A copy that holds three or more raises a count in the placement. No swap that expects the older placement can land after that, and a swap that is retried checks the count.
A try that is under way just then fails, and is made again.

## Test

`Fitness.TriesAtAnEpochThatFailDoNotPileUp`.

## Cost

One write to etcd every 5 s for each group that cannot open an epoch. `Placement` has one more field.
