# A clone's grant cannot be withdrawn

**Found by** a model tester, in the manual, which admitted it. **State:** open.

## How it showed

An operator gives a host one point with a `for-host-NAME` bookmark. The host begins a clone, and stops. An administrator deletes that bookmark, and the fill's pin. The host can still read all of the point.

## Cause

The host keeps its grant, and `node/history/origins.cc` does not ask whether the bookmark or the pin still exists.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/access/clone-grant-cannot-be-withdrawn.py` is expected to fail.
