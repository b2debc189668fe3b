# A late record hid a bypass

Found by a model tester.

## How it showed

A record that was sent before a bypass arrived after it. A time inside the bypass then restored with no warning.

## Cause

The silence was counted from a record's arrival.

## Fix

A check carries its promise, by the log's time when it was sent. So a late one proves nothing about the time since.

## Cost

While a splitter's records wait for over a second, a reader of a recent time waits as long.

## Test

`Bypass` in `tests/unit/splitter/bypass_test.cc`, and `tests/known_issues/fixed/late-record-takes-a-bypasss-warning-away.py`.
