# Going on from a mirror that is behind

A bucket is lost under writes, so its mirror always lacks some commits. The cluster must keep every point that the mirror has, and ship on.

| Option | |
| --- | --- |
| Refuse, and ask for a new cluster | What 0.4.0 did. It strands the writes in the journals, and every host needs a new config |
| Store each segment's first change | It mends only the idle time. A lost page or list of points would still hide all old history, and it changes every catalogue's layout |
| Go back to the mirror's catalogue, and have the log open a gap | The plainest to explain. But the writes that wait in the journals lie on top of the lost ones, so all are given up, even if the nodes or the first bucket can supply the lost objects later |
| **Join the two timelines, and treat what is missing as damage** | Chosen. No layout or reader changes. Healing already knows how to get objects from nodes and journals, and the present from hosts |

`graft` takes the mirror's pages and open span, then the cluster's segments and pages after the mirror's end. Three details make that safe:

- A segment with no content is put at the mirror's end, so no mirrored moment fetches a lost one.
- If the page that held the joint is lost, its segments are unknown. One that is never stored stands for them. Without it, their moments would read as the mirror's last state, which is a wrong answer.
- The cluster's `all_since` stands, since its later spans may be thinned. Our first plan kept the mirror's, which would have served moments whose segments were dropped. The mirror's thinned points, its pinned ones and its newest are added to the list.

One case needs no loss at all. If the mirror lacks only etcd's last commit, and the journals have not released that, the catalogue goes back by one and the records ship again.
