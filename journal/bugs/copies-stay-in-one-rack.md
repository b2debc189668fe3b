# Both copies stayed in one zone

Found by a model tester in the first check of the promises.

## How it showed

After a short outage of a zone, a group's two copies stayed in the other one for good. Once, a new group was placed so from the start, as a node had answered late.

## The cause

Zones counted when nodes were chosen, and nothing chose again. The balancer only avoids making it worse.

## Options

| Option | Verdict |
| --- | --- |
| Let the balancer count zones as a gain | It looks only at busy logs |
| Wait for every node's answer when choosing | Slows each failover, and does not help after an outage |
| The leader looks every 5 s whether a zone that it lacks has a node that may be up | Built. The change is called off unless it gains a zone, so a zone that is down costs only probes |

## Test

`Fitness.CopiesReturnToAZoneThatWasDown`, which also counts epochs before and after.

## Cost

One move for each such group. `varve group move` onto two nodes of one zone is undone while another zone is up.
