# A splitter from an earlier reload takes over at the switch, and drops a volume

Found by a model tester.

## How it showed

A host was reloaded, the upgrade was put off, and the host gained a volume. At the later switch both waiting splitters took over in turn, and the one with the old command line came last.

## Cause

Nothing ended a splitter that stood by.

## Fix

It ends when its predecessor does, when a later one knocks at its `successor-door`, or when its program is no longer installed (`host/service/candidacy.cc`).
Watching the predecessor alone would pass the case, but not two reloads with different volumes beside one old splitter. The cost is that the first reload fails if the state directory has no room for that file of 16 bytes.

## Tests

`test_a_reload_counts_only_until_its_package_is_taken_back_or_another_follows`.
The first case is `tests/known_issues/fixed/stale-standby-takes-over-at-the-switch-and-drops-a-volume.py`.
