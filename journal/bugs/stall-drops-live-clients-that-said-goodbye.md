# A stall fails the writes of live clients that have sent their disconnect

**Found by** a model tester of the last fixes, twice. **State:** open. It is what [one fix](half-closed-client-is-dropped-unanswered.md) leaves of a regression of [another](hung-up-clients-fill-the-splitter.md).

## How it showed

The nodes were paused for 4 s. Six libnbd clients of one export, on a Unix socket, each sent a write and a disconnect, and waited for the reply. Two had their connections reset. Their writes were not begun, so nothing is lost.

## Cause

`Roster::Seat::has_given_up` drops a waiting client that has stopped sending after 2 s, if its export has over 4 connections.

## Options

Neither was tried.

| | |
| --- | --- |
| Never drop such a client of a Unix socket | There one that has closed can be told from one that has only stopped sending, so this is the one to build. TCP would stay as it is |
| Undo both fixes | The old bug was worse: closed connections piled up until the splitter refused the clients of every volume |

## Test

[Its case](../../tests/known_issues/hangs/stall-drops-live-clients-that-said-goodbye.py) is expected to fail.
