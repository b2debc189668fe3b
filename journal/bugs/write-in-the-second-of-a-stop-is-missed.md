# A write in the second of a stop was missed

Found by a model tester.

## How it showed

Where file times are whole seconds, another program's write just after a clean stop started no comparison, and `latest` differed from the volume.

## Cause

An equal time counted as proof that nothing had been written.

## Fix

A time in whole seconds proves nothing if it was read within three seconds of being set. The next start then compares the volume. Letting the stop wait for the next second would have held the clients of a replacement.

## Test and cost

`test_neither_a_coarse_time_nor_a_missing_birth_time_proves_anything`. On those file systems, a busy volume is compared in the background after each restart.
