# `--resume` starts a running application again once the splitter's service has restarted

Found by a model tester. 0.4.0 has it too: the fix of `resume-starts-a-running-application-again` does not cover it.

## How it showed

A plan's `health` timed out, and its application ran on. The splitter was killed and started again, and the application reconnected, as one on `varve attach` does.
`varve recover --resume g` then ran `start` a second time, with no `health` or `stop` first, and exited with 0. The earlier bug shows what two mounts of one file system lose: this case only counts the starts.

No systemd ran. The case removes the socket's folder between the two splitters itself, as systemd does with a `RuntimeDirectory`.

## Cause

`Application::note_path` (`src/cli/recovery_application.cc`) keeps the note of a start beside the socket, in `/run/varve`. `packaging/systemd/varve-protect.service.in` has `RuntimeDirectory=varve`, and no `RuntimeDirectoryPreserve=yes`.
With no note, `is_left_running` does not even ask whether the volumes have clients.

## Fix

The unit preserves that folder. This was not tried under systemd.

## Test

The case, which reads the unit.
