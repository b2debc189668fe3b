# A client that had only stopped sending was dropped unanswered

**Found by** a model's reading of the fix of [closed connections that piled up](hung-up-clients-fill-the-splitter.md), which brought it. **State:** fixed, but for [a narrower case](stall-drops-live-clients-that-said-goodbye.md).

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
