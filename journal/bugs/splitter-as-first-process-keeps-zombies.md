# A splitter that is the first process keeps zombies

**Found by** a model tester. **State:** fixed.

## How it showed

As a container's first process, a splitter keeps a zombie for each freeze that leaves a program in the background.

## Cause

By reading, `hook_shell.cc` waits only for its own shell.

## The fix

A `varve` that finds itself the first process forks before it has threads. The first process then passes signals on, reaps whatever ends, and exits as its child does, once a killed splitter's [finisher](kill-tears-an-unacknowledged-write.md#the-finisher) has ended.
That serves every command. Reaping inside the splitter would have taken exit codes from the code that waits for its own children.

## Tests

`test_a_first_process_reaps_orphans_and_ends_as_the_splitter_does`, and `tests/known_issues/fixed/splitter-as-first-process-keeps-zombies.py`.
