# An upgrade misjudges two cases

**Found by** a model, by reading its own [fix](../upgrade-witness.md). **State:** open.

## How it showed

A node counts as ready for an upgrade after only its supervisor was set back to the old program. A `varve upgrade` that begins after the switch waits for stopped hosts.

## Cause

Nothing shows which program a supervisor will start next. Which hosts had stopped is known only to a command that ran before the switch.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
