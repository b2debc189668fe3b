# Deleting a group during its rollback leaves half a disk, and nothing to mend it

Found by a model tester.

## How it showed

`varve group delete g --yes` ran while a rollback of 256 MiB was under way. It showed the group as rolling back, but said "Its splitters go on serving its volumes", and exited with 0. The splitter then exited: "its protection was ended with its primary half rolled back". So did its next start. The primary had 5,120 blocks of the target and 60,416 of the state before. Both moments, and the undo bookmark, went with the group. `status` advised mending the volume's name.

`varve volume retire` of a volume whose splitter runs makes the same promise, and takes the disk away in the same state. There a restore can mend it. `status` itself names retiring beside a rollback that waits.

Both showed in three runs of three. After the rollback has ended, the disk stays whole and served.

## Cause

By reading: `AdminService::delete_group` (node/admin/admin_service.cc) refuses only for a fill, and `reassign_as_found` (cli/volume.cc) does not look at `volume.rollback`. `Protection::end_protection` (host/splitter/protection.cc:147) can then only fail the volume.

## Fix

Both are refused while that volume's part is unfinished. A volume whose splitter is stopped or silent can still be retired, since that is the way out when a host is gone for good. The deletion is refused by the command, after its question, so a rollback that begins in the next few milliseconds is not seen.

## Test and cost

`test_a_group_is_not_deleted_while_it_is_half_rolled_back` and `Rollback.AVolumeThatIsHalfRolledBackIsNotLeftToItsSplitter`.
