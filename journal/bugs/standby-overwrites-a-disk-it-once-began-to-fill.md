# A standby overwrites a disk that it once began to fill

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

A first copy was stopped, the disk became production's, and a standby that started before the splitter took it back to the store's point. It saved nothing.

## Cause

The note kept only the identity of a disk that was being filled, and that was taken as leave to write it for ever.

## Fix

A copy that stops notes the disk's stamp. One that is killed cannot, so the note also lists the moments that it was copying. The disk was all zeros at first, so it is still the standby's only if each byte is zero or one of those moments'. Otherwise it is left alone. If a kill left no stamp and the moments have expired too, it counts as unknown, and what differs is saved.

## What else was considered

Treating every interrupted copy as an unknown disk is far less code. But the rest of the volume would pass through the redo file, which may not have room for it, and production's disk would still be taken back. Noting only the last moment calls the standby's own bytes foreign after a second interruption.

## Cost

A copy that was killed reads its disk twice when it goes on. One field in the note. After a kill, another program that wrote nothing but zeros and the moment's own bytes is not noticed.

## Test

`StandbySafety.LeavesADiskThatWasUsedAfterItsFirstCopyWasCutShort` and `GoesOnWithItsOwnFirstCopyOfSeveralMoments`, each on a file and a device, after a stop and a kill.
