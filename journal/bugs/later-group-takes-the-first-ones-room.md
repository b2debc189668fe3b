# A later group takes the room of the one that was named first

**Found by** a model tester. **State:** fixed.

## How it showed

`restore urgent later --at latest` went to a disk of 144 MiB. Each group had 96 MiB. `later` had scattered writes of 32 KiB. `urgent` failed for want of space and lost what it had fetched, and `later` was restored. It showed in two runs of two. Without the scattered writes, `urgent` is restored and `later` fails. With groups of 32 MiB and the default `--cache`, `urgent` lost even without them.

## Cause

By reading: `ManyRestore` (history/restore_many.cc) opens up to 48 groups at once. Each runs `expect_scattered`, and so `fallocate` (history/restore.cc; `Image::lay_out`), before its turn to fetch. `ImageTarget::expect` compares each group alone with the free room, and sets none aside for those before it.

## Fix

Groups are sized in their order. One that might not fit beside what the earlier ones have yet to write waits until they have ended, and then looks at the room again. Refusing it at once would be wrong if an earlier one fails, or lies on another file system.

## Cost

Where room is short, groups do not overlap.

## Test

`tests/known_issues/fixed/later-group-takes-the-first-ones-room.py`.
