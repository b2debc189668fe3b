# A release puts a guest on a half-filled disk

**Found by** a model reader, at `97512ea5`. **State:** fixed.

## How it would show

1. A guest is protected, and its primary is lost, so its volume fails.
2. `varve volume add orders/db7-vda=SAME-PATH --from orders@latest --fill` brings it back. The volume stays the guest's (`volume_orders.cc:133`), and the guest is started on it.
3. `varve vm release db7` runs before the fill has ended.

It succeeds. The guest now reads zeros, or the fill's marks, wherever the fill had not been, and writes on top of that. History is whole up to the release.

## Cause

`Move::leave()` (`src/host/service/machine_move.cc:267`) takes every primary to hold its volume, and puts the overlay on it at line 286. Nothing there asks whether the volume is filling, and `Splitter::require_removable()` lets a filling one go.
[The manual](../../docs/first-write.md#filling-an-empty-disk) says that such a disk must not be used except through the splitter.

## Fix

The splitter's answer to each order names the volumes whose primaries have yet to be filled or checked. `vm release` refuses before it changes anything, and names `varve wait --filled`.
`vm protect` refuses too where it would put an overlay on such a primary, which it does to a half-released guest. A disk whose check has not ended counts, since only the splitter keeps a reader from its unchecked parts.

## Test

`test_a_guest_stays_on_a_volume_that_is_being_filled`.
