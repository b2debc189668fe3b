# A bookmark beside a dead host cannot be restored

**Found by** a model tester. **State:** fixed.

## How it showed

`bookmark create --pin` succeeded while a `slow` group's only host was dead. The volume then went on from another disk, and the bookmark was refused for good. [A warning](bookmark-on-a-doubtful-moment-says-nothing.md) was no help to a script or a schedule.

## Cause

The leader asked only whether the moment was settled. A silent host that may be bypassed holds nothing back, and nor does one that was given up, but their moments are unproven.

## Options

| Option | |
| --- | --- |
| Date the bookmark when the host was last heard, as `latest` is | It restores, but in a bypass it lacks writes that were acknowledged before the command ran |
| Refuse every moment that is doubtful so far | No bookmark for hours after a power cut of the site, while the hosts compare. Those moments become exact unless a write was really lost |
| **Refuse a moment that needs the word of a host that does not give it within 12 s** | As a `gap` group always did. The refusal names `--at latest` |

A moment that is named with `--at` has been resolved by the command, and is not judged again.

## Test

`HostAway.ABookmarkIsRefusedOrRestores`, and the case in `tests/known_issues/fixed/`.
