# `serve` never stopped for a paused client

Found by a model tester of the clients.

## How it showed

A client was paused while replies waited for it. After SIGTERM the server waited for ever.

## Cause

It drained its clients with no limit. The splitter has one.

## Options

It now waits 10 s, as the splitter does. Closing at once would fail requests that are about to be answered. A fill's acknowledged writes are durable already.

## Test and cost

`test_it_stops_although_a_client_takes_no_replies`. It cost nothing.
