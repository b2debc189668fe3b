# The audit log kept the arguments of `bisect`'s test

Found by a model tester. It came with `1d741f1a`, and was never released.

## How it showed

A password among the words after `--` showed in `varve audit` and in a node's log.

## Cause

A command's summary had all its positional words, so that a restore names all its groups. The user's own command is positional too.

## The fix

The summary leaves that argument out.

## Tests and cost

`test_the_command_that_bisect_runs_is_not_audited`, and the case. It costs nothing.
