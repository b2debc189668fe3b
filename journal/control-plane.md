# One control plane

## The problem

A model tester tried 0.5.0 as the administrator of 400 hosts. Every restore was right, and it still would not buy: the API served only GET, and a POST with a body closed the connection with no answer.
An alert took Prometheus, Alertmanager and four files to reach a webhook.

The API could not simply be given routes. A review of the design found the safety rules in `cli/`: no deletion during a rollback, reading back before a shrink, no rollback to a `latest` that is held back.
Questions to the user stood in the middle of them. A second caller would have needed a second copy, and the simulated world could link neither.

[The design page](../docs/design/control.md) says how it works now.

## Whose rights an operation has

| Option | Why, or why not |
| --- | --- |
| The node's, with one check at the start | Each step's own check and audit entry would name the node. About a dozen entries and their tests would be written again, and a step that needs more than the operation declares would pass unseen |
| The user's name in each call's header | Every `call` would need the identity passed down, through a header that over 200 objects include |
| **A connection that begins by naming the user** | Fifteen lines in the dispatcher. Rights and audit entries stay where they were, and the API gets the command line's refusals by construction. It costs a handshake with each node that is called, once in 30 s for each user |

## Acting only on what was shown

A digest of the plan's text fails, since the text has times that move. Planning again and comparing fails for `-15m`, which a tester of the console had seen drift to another moment while it waited.
So a plan returns the few facts that matter, and acting checks those. A signature on them would protect nothing: whoever has the right may also say `--yes`.

## Jobs

| Option | Why, or why not |
| --- | --- |
| In memory, as collections are | A collection can simply begin again. A rollback that begins again would pin a half-changed volume as its undo, or roll back twice |
| On the group's leader, in its log | No new election. But a record kind is a format for ever, and each planned move of a log would throw away hours of reading back |
| **A record in etcd, with a compare-and-set** | A rollback needed etcd already. The save that decides is also the fence, and the point at which cancelling ends |

A first sketch let a node that takes over release the last attempt's promises and start again, always. But the last node may only be paused, and may still send its decision. The log would then take a rollback
that the splitters had been told would never begin, and no volume would be served. Hence the save before the decision: before it the old node can never send one, and after it the new node sends the same one.

A paused node could also be refused for a rollback that its successor had long finished, and unpin the real undo bookmark. So it saves once more before it gives anything back.

Interrupting the command cancels the job. Otherwise Ctrl-C during a long check, which used to stop a rollback, would have let it overwrite the volumes an hour later.

A model tester revoked an operator whose rollback was still being checked, and the job went on to overwrite the volumes. A revocation had closed the command's connection, but a job's are the node's.
An undecided job now looks each second, and before it decides, whether its user is revoked.
The same tester paused a splitter after the decision. The job failed as the command used to, and the rollback then ended all the same. Now only the command gives up.

`bookmark create --freeze` stays with its caller. On a node it would go on after its command was killed, and freeze a host whose splitter had just restarted.

Bookmarks that are not pinned leave no audit entry. An hourly script for 400 groups would fill the log's 20,000 entries in two days.

## The description

`openapi.json` is made from the table that also matches and checks requests, so a route cannot be missing from it. The schemas of the answers are written out, and the tests' client holds every answer against them.
It also passed `openapi-spec-validator` 0.9.0, once.

## Requests from another origin

`SameSite=Strict` is not enough, since any port of a node's machine is the same site. The first browser test forged its requests from a plain HTTP page and from another node's page, and passed with the check removed: no forged request took effect from either.
From an HTTPS page on another port, Chromium sends the cookie, and without the check the group is made. The check reads `Sec-Fetch-Site`, or else `Origin`, so the console needs no token of its own.

## The webhook

| Question | Choice |
| --- | --- |
| In each node's config, or in etcd? | In etcd, so that one command sets it. Each node keeps a copy in memory, so an outage of etcd is told too |
| Who sends? | The first node by name that answers. A lease in etcd would fall silent just when etcd does, and two fixed senders would both be lost with two of three nodes |
| What is resolved? | Only what a survey could have seen. When its site died, the tester's Alertmanager first sent "resolved" for every open alert |
| What if events are lost? | Each has the whole list |

A webhook that fails does not itself need attention yet. Only `varve webhook show` and the node's log tell.

## Times

One run each, on three nodes of the development build, with the lab's store at 50 to 300 ms. Other work held the load of the 32 cores at about 75. The old command was not timed beside them.

| | 1 MiB changed | 512 MiB changed |
| --- | --- | --- |
| `POST /rollback`, until its 202 | 0.4 s | 0.5 s |
| From then until the job had ended | 4.3 s | 27.7 s |
| `varve rollback`, to undo it | 5.8 s | 30.9 s |

A bookmark took 0.13 s through the API and 0.16 s by the command, as medians of nine. `apply` made 400 groups in 5.5 s. Shortening all their retention took 13.1 s with 16 plans at once, since each surveys its own group. It now sends 64 at once.

In the simulated world a rollback's node was killed, cut from etcd, or cancelled at a random step, for 150 seeds each, and none failed. With the save before the decision removed, all three tests fail.
