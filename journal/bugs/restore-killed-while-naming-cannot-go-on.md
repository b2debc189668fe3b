# A restore that was killed while it named its images could not go on

Found by a model tester of the operator's tools.

## How it showed

4 of 200 images had their names. The same command then refused its own images as existing, and downloaded everything again once they were moved away.

## Cause

The renames are one by one, and nothing noted that they had begun.

## Options

| Option | |
| --- | --- |
| Rename the whole folder | It may exist, and hold other files |
| Go on renaming | The hidden images would be trusted unread |
| **Note which files they are, take the named ones back, and check all** | The ordinary resume does the rest |

An image that has been written or opened since is never taken back. Until the next run, some names are visible; the exit code never said that they were whole.

## Test and cost

The `HalfNamed` tests. A restore saves one more small file.
