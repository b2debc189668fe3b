# A rollback left another program's bytes in place

The first check by model testers found it. `verify` had found a difference, and a rollback then exited with 0 and left it there. A rollback puts back only what history says has changed, and the splitter asked only
whether it had anything left to copy.

It now refuses while the log has a mismatch for the volume, and names `verify --repair`, after which history knows those ranges. Comparing the whole primary with the target in every rollback would also catch what nobody has
found yet, but it would read a volume of terabytes to undo a minute, with the application down. It costs one call.

`Rollback.IsRefusedUntilAPrimaryThatDiffersHasBeenRepaired` shows it.
