# A reader crashed after `check` had healed a pack

Found by a model tester in the first check of 0.2.0.

## How it showed

`serve` had one frame of a pack open. `check` stored the pack again from the journals. The next read of that frame died of SIGSEGV.

## Cause

Open frames were cached by their range alone, in memory and in scratch. That held while every version of a pack had the same bases, as hollowed ones do. A rebuilt pack has none, so the old frame's steps indexed an empty list.

## The fix

Every cache of open frames is keyed by range and version, as that of strip heads was already. Keeping the bases with the frame was the other option. It would save a fetch, but the old frame would go on
leading to bases that collection frees once the pack no longer needs them.

## Test and cost

`PackReaderTest.NeverPairsACachedFrameWithTheDirectoryOfAnotherVersion`. A reader that learns of a hollowed version fetches that pack's frames again when it next needs them.
