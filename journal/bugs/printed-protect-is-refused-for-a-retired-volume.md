# The `protect` that a restore prints is refused for a volume that was retired since

**Found by** a model tester. **State:** fixed.

## How it showed

`g/log` was retired, and `restore g@good --to out` gave both volumes of an earlier point, with no warning. Its printed `protect --from g@position:N` took `g/data` back to that point and served it. It refused `g/log`: "`--from` cannot be checked, since the volume was retired". It showed in three runs of three. Without the retirement both are served.

recover-edge-cases.md lists the refusal, but recover.md says that every restore prints the command for its result. `rollback` sends the operator this way: "only `varve restore` brings that back". `recovery-of-a-point-before-a-retirement-stops-half-way` meets the same refusal through `recover`.

## Cause

By reading: `ProtectCommand::add_restored` (cli/protect_command.cc) claims the point for the whole group, without asking which of its volumes are still present. `pin_origin` (node/history/origins.cc) gives a host only its present volumes.

## The fix

If a restored volume has been retired, the command gives each of the others a `--from` of its own, and that one none. It is then protected as a new volume.
Letting the splitter pass over a `--from` for such a volume would have served a disk on a claim that nothing had checked.

A standby's report [was mended later](standby-prints-a-protect-that-is-refused.md).

## Tests

`test_the_printed_command_serves_a_volume_that_was_retired_since`, and `tests/known_issues/fixed/printed-protect-is-refused-for-a-retired-volume.py`.
