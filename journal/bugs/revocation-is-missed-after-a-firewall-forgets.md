# A watch on a dead connection passed for a quiet one

Found by a model tester of the clients.

## How it showed

A firewall forgot the nodes' idle connections to etcd. Reads and commits went on over new ones, and `status` was clean. An operator was
revoked, and went on restoring: for 583 s in one run. Changes of policy, of nodes and of placements were missed in the same way.

## The cause

A silent watch checked that its member answered, on any connection. That says nothing of the watch's own.

## Options

| Option | Verdict |
| --- | --- |
| Short TCP keep-alives | A proxy answers them, and they do not show that etcd still serves the watch |
| Ask for progress on the stream | Needs a request body that stays open, which etcd's gateway does not read over HTTP/1.1 |
| Compare with a range read now and then | Reads every key of every watch, on every node |
| Renew each watch every few seconds | An idle watch's revision is soon compacted, so each renewal lists everything |
| Have etcd send notices of progress | Built. Varve starts etcd itself, so it sets the interval: 500 ms in place of 10 minutes |

A watch that hears nothing for seven intervals is broken, and its mirror lists again. Intervals are counted, not timed, so a node that
was paused suspects nothing. A new watch takes a new connection, since the kept ones may have been forgotten too.

## Test

`EtcdTest.AnIdleWatchLastsAndOneOnAForgottenConnectionBreaks`, against a real etcd behind a relay that forgets. Without the fix the change has not arrived after a minute.

## Cost

Two short messages a second for each watch, of which a node has five. A change can still be 3.5 s late after such a fault. A member of
etcd that still runs as 0.2.0 started it sends no notices, so idle mirrors list again every 4 s until it is restarted.
