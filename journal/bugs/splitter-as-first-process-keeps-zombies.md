# A splitter that is the first process keeps zombies

**Found by** a model tester. **State:** open.

## How it showed

As a container's first process, a splitter keeps a zombie for each freeze that leaves a program in the background.

## Cause

By reading, `hook_shell.cc` waits only for its own shell.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/splitter-as-first-process-keeps-zombies.py`.
