# Who counts when etcd starts in the midst of a change of members

Varve's list of members and Raft's cannot change in one step. The start's rule counted Varve's. With one too many it
[lost commits](bugs/half-added-etcd-member-lets-two-stale-disks-start.md), and with one too few it [had no quorum](bugs/power-cut-in-an-etcd-removal-keeps-etcd-down.md).

Safety needs only that the member which stays out has a vote. So Varve's voters are now always in Raft: a member is listed after it has joined, and unlisted before it leaves.
There is one exception. One of three or five that joins anew stays listed, since the others are then an even number, and one old disk cannot leave a majority of those unaware of a commit.
That also spares clusters whose members never changed a list in etcd.

For a quorum, an invited or leaving member counts when the voters that run list it. etcd answers `/members` on its port for Raft without a quorum.

| Option | Why not |
| --- | --- |
| Only add to Raft first | It turns the loss into the hang of the removal |
| The newcomer lists itself before it starts etcd | It was written first. But two that join two others at once take the quorum, and then neither could list itself, or start |
| A fourth state, "joining" | Members are upgraded one at a time, and an older one could not read it |
| Read Raft's members from each disk | The log also has changes that etcd refused, or that never committed |
| Every waiting member goes by the running ones' word | Two that wait may have the older list on their disks, and make a majority by it |
| The last voter starts after some seconds without a quorum | A paused member looks the same |

## Since then

The running members' word could be stale, and two voters did not count a third. So [nobody is asked any more](bugs/etcd-start-miscounts-a-changing-member.md), and a start must be safe either way.
