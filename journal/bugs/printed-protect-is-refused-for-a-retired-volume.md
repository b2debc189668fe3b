# The `protect` that a restore prints is refused for a volume that was retired since

**Found by** a model tester. **State:** open.

## How it showed

`g/log` was retired, and `restore g@good --to out` gave both volumes of an earlier point, with no warning. Its printed `protect --from g@position:N` took `g/data` back to that point and served it. It refused `g/log`: "`--from` cannot be checked, since the volume was retired". It showed in three runs of three. Without the retirement both are served.

recover-edge-cases.md lists the refusal, but recover.md says that every restore prints the command for its result. `rollback` sends the operator this way: "only `varve restore` brings that back". `recovery-of-a-point-before-a-retirement-stops-half-way` meets the same refusal through `recover`.

## Cause

By reading: `ProtectCommand::add_restored` (cli/protect_command.cc) claims the point for the whole group, without asking which of its volumes are still present. `pin_origin` (node/history/origins.cc) gives a host only its present volumes.

## How to avoid it

As the refusal says, leave `--from` out for the retired volume: give `--from GROUP/VOLUME@POINT` for each of the others.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/printed-protect-is-refused-for-a-retired-volume.py` is expected to fail.
