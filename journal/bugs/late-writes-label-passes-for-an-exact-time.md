# The label of a late write passed for an exact time

Found by the simulator, once its judge no longer excused moments in a bypass: seeds 1224 and 1702 at `13a01338`.

## How it showed

A host was cut off with a write in its socket, was bypassed, and wrote on. When the network healed, the old write arrived, and was labelled seconds after it was sent. A restore to that very time succeeded, without the writes that the bypass had acknowledged before it.

## Cause

`latest` must have that write, since the log cannot tell that it was never answered. `latest` prints its label, so the rule that refuses times in a silence made an exception for that one nanosecond.

## Fix

The exception is gone for times. `latest` and the write's position still give the moment, as where the clocks cannot place a label. The next sweep showed that `status` still gave that label as `shipped_until`, in seeds 30 and 248 of `0f0afee9`. It now gives the end of the promise.

Holding `latest` back to the host's last promise would have given it a true date. It would also have left saved writes out, when a host comes back from a stall and dies before its next check.

## What was left

Such a `latest` was still dated inside the bypass. [That is fixed too](latest-can-be-dated-inside-a-bypass.md), and the rule above now serves only what splitters up to 0.5.0 wrote.

## Test

The tests of `LateWrite`.
