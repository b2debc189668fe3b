# A failed state disk made a splitter's own writes look foreign

A model tester of the clients found it. The state directory's file system stopped taking writes, and the splitter served on. The host was reset 75 s later. The next start said that the
primary had been changed, replayed nothing, and copied it over history, so a saved write was gone from the export and from `latest`.

## The cause

A file's time that is over a minute later than the note counts as another program's work, since a splitter saves its note before it writes on an old one. When that save fails, it writes
anyway. The comment there said that this could only cost a full copy, and overlooked that such a start replays nothing.

## The options

| | Why not, or why |
| --- | --- |
| Fail or hold the writes | A root disk that goes read-only would stop the application |
| Sync each write while the note is old | No write is lost, but the start still opens a needless gap |
| **The file's time must also be a minute later than the log last heard the splitter** | Built. Such a splitter's writes all pass through the log. It costs nothing |

`RollForward.AStateDirectoryThatFailedBeforeThePowerDidCostsNoSavedWrite` shows it.
