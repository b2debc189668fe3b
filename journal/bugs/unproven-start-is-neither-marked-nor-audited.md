# `protect --unproven` is neither marked nor audited

Found by a model tester.

## How it showed

A clone was filled with `--unproven` from a time in a dead host's silence. Neither the splitter's log nor `varve audit` had the word, where `restore` puts it in both. Also, `standby --once --at` and `bookmark create --at` refuse that time and say to add `--unproven`, which they reject with exit 2. So an earlier doubtful moment cannot be pinned. 0.4.0 has no such option.

## Cause

A node resolves the point (node/history/origins.cc), and puts its caveats neither in the reply nor in the audit entry. `kWayOn` in history/point_refusal.cc is the same for every command, and cli/standby.cc and cli/bookmark.cc do not call `add_unproven_option`.

## Fix

The audit entry and the splitter's log both say that the option was given. They do not say whether the moment needed it. `standby` and `bookmark create --at` take it too.

## Test

`test_a_doubtful_moment_is_recovered_only_on_request`.
