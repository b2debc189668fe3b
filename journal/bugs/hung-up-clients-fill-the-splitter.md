# Closed connections piled up in a stall, until the splitter refused every volume's clients

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A `slow` group stalled, and its application was killed with a write unanswered. Each later client of that export that connected and hung up kept its place until the stall ended. After 511 of them, which is 9 minutes of a check each second, the splitter dropped the clients of its other groups too.

## Cause

A new client waits until the requests of those that have gone have ended. That wait looked only at the older connections, and never at its own.

## Options

| Option | |
| --- | --- |
| End the wait if the client has hung up and sent nothing | One that gave up on a read, or said goodbye, would still stay |
| End it at any hang-up | A client may stop sending, and still wait for its replies |
| **End it at a hang-up once another client has come** | Built. At most one closed connection waits for each export |

## Cost and test

A client that had only stopped sending was dropped too, which was [narrowed later](half-closed-client-is-dropped-unanswered.md). Connections that gave up [a large write over TCP](tcp-clients-that-give-up-a-write-fill-the-splitter.md) still pile up.

`test_clients_that_give_up_behind_a_dead_one_do_not_pile_up` fails without the fix.
