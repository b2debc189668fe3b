# Unpinning in a script drops the point

**Found by** a model that reviewed the code and the manual's caveats. **State:** fixed.

## How it showed

Only its pin kept a bookmark. `bookmark unpin` without a terminal and without `--yes` exited with 0, and the next collection dropped that moment for good.

## Cause

It was a choice: "a script that names a bookmark means it". But the script means to unpin, and cannot know that retention has since passed the moment. It was the only exception to
the rule that a command which loses data needs `--yes`.

## Fix

The exception is gone. A delay before collection takes an unpinned moment was considered, and only moves the loss to a time when nobody watches.

## Tests

`test_unpinning_needs_consent_if_only_the_pin_keeps_the_moment`. It replaces a test that asserted the exception.

## Cost

A script that rotates pinned bookmarks needs `--yes`.
