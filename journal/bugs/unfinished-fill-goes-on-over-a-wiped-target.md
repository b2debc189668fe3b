# An unfinished fill went on over a wiped target

Found by a model tester of the clients.

## How it showed

A fill was killed, its target was wiped in place, and the command was run again. It logged `filled` and exited with 0, with zeros for all four of the application's writes.

## Cause

A target with the right identity was checked for wiping only if the fill had ended. Until then no sample was sure to be there: each is saved before its write, and a later zeroing went unnoticed.

## Options

| Option | |
| --- | --- |
| Refuse if every sample is blank | A kill just before the first write, or a client's own trim, would strand the right target. A wipe with other bytes would pass |
| **Know which samples must be there** | Built. One is sure from when its write is durable until just before any other change begins there. A target that lacks a sure one is refused |

The same rule mends [the old disk that passed for the target](fill-takes-the-old-disk-after-a-log-replay.md).

## Cost and test

A sampled write saves the plan twice, and not once: that is one a second, and each write to a page that is being followed. A zeroing of such a page saves it once. A sample has one more field.

`test_an_unfinished_fill_needs_every_sampled_write` shows it.
