# A client that connected as a rollback began was rolled back under

Two model testers found it on the same day, one of the clients and one playing an operator (as `rollback-runs-under-a-client`). It took no fault, and 0.2.0 did not have it.

An application that reconnects on a timer met the start of `varve rollback` within some tens of tries. Both succeeded. In one run 35 of the client's 48 flushed writes were overwritten, 29 of those were in no point, and 13 pages stayed
unlike the target.

The splitter looks for clients, and then records its promise, which keeps new ones out. The fix of [rollback-keeps-foreign-bytes](rollback-keeps-foreign-bytes.md) had put a call to the leader between the two. Its journal file
said "It costs one call", and nobody asked what could happen during that call: milliseconds on a quiet cluster, and up to 2 minutes in a failover.

| Option | Verdict |
| --- | --- |
| Record the promise before anything is awaited | Chosen. There is no window left. A rollback that the call then refuses has kept clients out for that call, until the command releases the promise |
| Look for clients again after recording it | As safe, but the same rule in two places |

It costs no speed and changes no format. A shrink, which also needs the volume to itself, sets its flag before it looks.

`Rollback.NeverRunsUnderAClientWheneverItConnects` shows it.
