# `restore --onto` needs a writable /var/tmp

**Found by** a model tester. **State:** fixed.

## How it showed

`restore --onto` fails where `/var/tmp` is read-only, and does not name `--scratch`.

## Cause

By reading, `cli/restore.cc` always makes a scratch folder.

## The fix

Unless `--scratch` names the place, every command's scratch folder falls back to `/tmp` and then `/dev/shm`, and says so. If neither can be written, the error names the option.
The file that can grow to a volume's size does not follow, since those are often in memory: the command goes on without it, as before.

## Tests

`test_restore_onto_needs_no_var_tmp`, and `tests/known_issues/fixed/restore-onto-needs-a-writable-var-tmp.py`.
