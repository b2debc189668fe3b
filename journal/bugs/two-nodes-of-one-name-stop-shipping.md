# Two nodes of one name fought over a log

Found by a model tester in the first check of the promises.

## How it showed

A dead node was replaced under its name, and the old machine then booted. The two took a log from each other 1,200 times a minute, and it never shipped.

## The cause

Registration overwrote the address, and the loser never looked. Each then saw a placement that named it as leader of an epoch that it did not lead.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse any change of address | Nodes may be renumbered |
| A lease in etcd for each name | A restart would wait for it, and an outage of etcd would stop nodes |
| Ask the listed address first, and stop when another is listed | Built |

A node is refused while its namesake answers. A namesake that was only silent exits once it sees the new address. Both say what to do.

## Tests

`Membership.OnlyOneNodeOfANameRuns`.

## Cost

A node that changes its address waits up to 2 s at its start. If the old machine starts while the new one is down, it keeps the name.
