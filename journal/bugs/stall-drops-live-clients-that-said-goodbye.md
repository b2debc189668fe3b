# A stall fails the writes of live clients that have sent their disconnect

**Found by** a model tester of the last fixes, twice. **State:** fixed. It is what [one fix](half-closed-client-is-dropped-unanswered.md) leaves of a regression of [another](hung-up-clients-fill-the-splitter.md).

## How it showed

The nodes were paused for 4 s. Six libnbd clients of one export, on a Unix socket, each sent a write and a disconnect, and waited for the reply. Two had their connections reset. Their writes were not begun, so nothing is lost.

## Cause

`Roster::Seat::has_given_up` drops a waiting client that has stopped sending after 2 s, if its export has over 4 connections.

## The fix

On a Unix socket a client that has closed can be told from one that has only stopped sending, so the second is never dropped. Over TCP [an early byte of the reply](tcp-clients-that-give-up-a-write-fill-the-splitter.md) now tells them apart too, if the client waits with a change.
The old rule is left only for one that waits over TCP with a read.

## Test

`test_clients_that_have_only_stopped_sending_wait_for_each_other` now has twelve clients in a stall of 3.6 s, where it had three in 0.9 s.
