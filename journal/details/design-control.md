# Operations and jobs: the details

These go with [the design page](../../docs/design/control.md), which explains the rest.

## An operation

A command asks about each loss. The API gives the losses with 428, and the basis as `confirm`. A basis needs no signature, since it only answers questions that `--yes` would.

The node makes each change through a connection whose first message names the user (`clients/net/delegation.h`). Its peers then judge and audit those calls as that user's own. Only a node may send that message.
History is read with the node's own rights, so an operation gives its user no key.

Short operations are safe to repeat by an id or a token that the caller draws. Those that a late copy could undo also carry a warrant (`protocol/warrant.h`).

`bookmark create --freeze` is led by its caller, so that no node goes on freezing hosts for a caller that has gone.

## A job

A request that was held up for over a minute starts nothing.

Just before its first change, a job saves that it is *decided*. For a rollback that save includes the whole request for the log, which [takes it once](../../docs/design/splitter.md#rollback), and only by its deadline.

| The record says | A node that takes over | A cancellation |
| --- | --- | --- |
| Undecided | Releases the last attempt's promises, unpins its bookmark, and begins anew. It gives up after three takeovers, or if no node ran the job for ten minutes | Wins: the save that would decide fails |
| A decided rollback | Sends the same request to the log, and waits for the splitters | Is refused |
| A decided shrink | Is done if the volume has the new size, and otherwise checks it all again | Is refused |

Revoking the certificate of a job's user, or the one that made their token, cancels it in the same way.

Each attempt of a shrink draws a token. The splitter cuts only for the token of the last comparison, and only if no resize has followed that, so a paused node's order does nothing.

A decided rollback waits for a silent splitter for as long as it takes. Its command exits with 3 after 15 s of silence, and names the job.

A failure is shown only once it is saved, since another node might otherwise run the job after its user had heard that it failed.

A node reads back history for eight jobs at a time, with 256 MiB of cache each. Others wait for their turn.
