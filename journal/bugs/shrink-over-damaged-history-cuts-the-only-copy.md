# A shrink over damaged history cuts off the only copy

**Found by** a model tester of [the same fix for rollbacks](rollback-over-damaged-history-cannot-be-undone.md). **State:** fixed.

## How it showed

The store had lost the pack of a volume's last MiB, and nothing had noticed. `volume resize` cut that MiB off, saying that earlier points keep it. Those exited with 6, and nothing was left to heal them from.

## Cause

It asked whether the present is a point, and not whether the store can give it back.

## Fix

It waits for the group to ship, and reads from the store all that it will cut off. A whole `verify` would have needed no new code, but reads all of a volume to shorten its end.
Unlike a rollback it has no flag to go without. No shrink is urgent.

## Test

`test_not_while_the_store_cannot_give_back_what_is_cut_off`.

## Cost

A shrink needs the store, and downloads the data that it cuts off.
