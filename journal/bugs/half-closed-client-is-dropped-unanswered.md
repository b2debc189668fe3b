# A client that had only stopped sending was dropped unanswered

**Found by** a model's reading of the fix of [closed connections that piled up](hung-up-clients-fill-the-splitter.md), which brought it. **State:** fixed, after [a narrower case](stall-drops-live-clients-that-said-goodbye.md).

## How it showed

Three clients in turn sent a write, and shut their sockets for sending. The second was dropped if the first was still unanswered when the third came. Its write was not begun, so nothing was lost.

## Cause

A waiting connection was dropped at any hang-up, once another client had come or written. But one that has stopped sending may still want its replies, and over TCP it looks like one that has closed.

## Options

| Option | |
| --- | --- |
| Drop only those that are known to have gone | TCP clients would pile up again |
| **Drop the others only after 2 s, and while the export has over 4 connections** | Built. That takes both a stall and a crowd |

## Cost and test

Up to 4 closed TCP connections stay for each stalled export, and those of the last 2 s. In such a crowd a client that has only stopped sending is still dropped, with none of its requests begun.

`test_clients_that_have_only_stopped_sending_wait_for_each_other` fails without the fix.

## The last case: a read over TCP

We had believed that no byte of a read's reply is certain, since a structured reply has another magic number. But the handshake has settled which kind it gets, and six bytes of a structured one never vary.
So a waiting read is probed as a change is, and the rule about crowds is deleted. That also ends the pile of clients that give up a read with large writes behind it.

The tests are `test_readers_that_have_only_stopped_sending_wait_in_a_crowd`, `test_clients_that_give_up_behind_a_dead_one_do_not_pile_up[read]` and `tests/known_issues/fixed/half-closed-client-is-dropped-unanswered.py`.
