# `recover` kills a fill onto a large device

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

After ten minutes it killed a splitter that was still reading its device.

## Cause

A fixed timeout.

## Fix

The waits for the socket and for each volume begin anew while the plan's devices count more reads. The first is also at least the longest `timeout`.

## Cost

A device that counts nothing needs a `timeout` that covers its reading.

## Test

The case, which takes eleven minutes.
