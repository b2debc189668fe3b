# A release puts a guest on a half-filled disk

**Found by** a model reader, at `97512ea5`. **State:** open.

## How it would show

1. A guest is protected, and its primary is lost, so its volume fails.
2. `varve volume add orders/db7-vda=SAME-PATH --from orders@latest --fill` brings it back. The volume stays the guest's (`volume_orders.cc:133`), and the guest is started on it.
3. `varve vm release db7` runs before the fill has ended.

It succeeds. The guest now reads zeros, or the fill's marks, wherever the fill had not been, and writes on top of that. History is whole up to the release.

## Cause

`Move::leave()` (`src/host/service/machine_move.cc:267`) takes every primary to hold its volume, and puts the overlay on it at line 286. Nothing there asks whether the volume is filling, and `Splitter::require_removable()` lets a filling one go.
[The manual](../../docs/first-write.md#filling-an-empty-disk) says that such a disk must not be used except through the splitter.

## A way to mend it

Refuse before the first overlay, and name `varve wait --filled`. A refusal by `volume remove` would come too late, since the guest has switched by then.

No fix has been tried, and no test has been written. Nothing was run.
