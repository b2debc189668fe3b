# Rights, invitations and jobs

A model tester used the commands and `curl` on a lab of three nodes, at 490c33ed, and for three trials at 55c4e840.

## What it found

- A rollback that had changed nothing yet went on after its user was revoked, and overwrote the volumes.
- [Two invitations could share a name](../bugs/two-invitations-share-a-name.md), and one host then hid the other's failure.
- A limited administrator could move a volume to a host that may not protect it, which stopped the volume.
- The manual said that no limited identity can use `give-up`. An administrator can, in the groups that it manages.
- A splitter that was paused during a begun rollback made the job end as `failed`. The rollback then finished, and the job's state stayed.
- A bookmark that was created with an `Idempotency-Key`, and then deleted, was made anew at a later moment by a repeat.

## What held

| Trial | Result |
| --- | --- |
| The job's node killed at its start, in the check of the undo, and while rolling back; or paused at the last two. The request repeated on another node each time | One job, exact volumes, one pinned bookmark that restores the state before, and later writes kept |
| The command killed during its job | The job succeeded, and the volume was exact |
| A deletion's `confirm`, used for another group, and for a later group of that name | Refused |
| 400 hosts invited and joined, four at a time, on a loaded machine | 29 s |
| Six requests with one key, on three nodes at once | One job |
| A repeated deletion, after the bookmark was made again | The new one stayed |
| Deleting the group by command and by the API during a rollback, and cancelling it once begun | Refused |
| A limited administrator's lists, and commands on a hidden and on an absent group | No other group showed, and the refusals had the same words |
| `gc`, `audit` and `check` with `--groups '*'` | Refused |
| Empty or malformed `--groups`; a misspelt `dry_run`, or another word for true | Refused |
| Status codes 201, 202, 400, 401, 403, 404, 409 and 410 | As the manual says |

## Not tried

A host's renewal, shrinks, the webhook, the console, and outages of etcd.
