# An upgrade kept no old program for a splitter that was ever reloaded

Found by a model tester.

## How it showed

The reload only logged a warning. A splitter that restarted before the switch then served nothing.

## Cause

The reload looked for the program under [the first splitter's process id](upgrade-runs-the-program-of-an-unrelated-process.md), which had ended.

## Fix

The same as there.

## Test and cost

`Door.LeadsToTheProcessThatAnswersAndNotToTheOneThatFirstListened`.

It costs nothing more.
