# A second clone got the first one's `latest`

Found by a model tester.

## How it showed

A new `--from test/friday=shop/data@latest` got the position of a clone that had been retired days before.

## Cause

The file `fills` knew a request only by its text, and never forgot one.

## Fix

That file is no longer written. A volume gets an earlier position only while the log awaits it, or if it is added under a group's option that another volume still lives by. See [the design](../change-of-origin.md).

## Test and cost

`OriginChange.EachNewCloneOfLatestGetsItsOwn`.
