# A replacement forgot a program that had the primary open for writing

**Found by** a model tester of the fixes. **State:** fixed.

It got past the fix of [a rollback that ignored a known writer](rollback-ignores-a-known-writer.md), and was no regression.

## How it showed

Another program had the primary open for writing, and `varve status` said so. The splitter was replaced, as by any reload, and the group was `protected` again. The program wrote through `mmap` beside a busy client. `rollback` then exited with 0, and a page differed from the bookmark. A shrink exited with 0 too, and cut that page off.

## Cause

`WriteAlarm` learned of a writer only when it opened the file, and a successor inherits its descriptor without the check of a first start.

A plain stop forgot a writer too. If that closed the file before the next start, nobody heard it, and nothing compared what it had written since the last comparison.

## Options

| Option | |
| --- | --- |
| Pass the writers on in the bequest | A splitter of an earlier release passes none, and the upgrade is a replacement |
| Search `/proc` before the handover | It misses an open between the search and the successor's first report |
| Search while the successor opens its volumes | Clients wait meanwhile |
| **Search in the background once a volume is protected, and again before a rollback or a shrink** | Built. A splitter and its successor share one locked opening, by which they leave each other out |

A splitter that stops beside a writer also notes that a comparison is due.

We tried to list mappings too, and took that out: the kernel lists them under a lock that a process may hold while it waits for a disk, so one stuck program could stop every search.

## Cost and tests

One walk of all open files at a start, a rollback and a shrink, which volumes that ask together share.

`test_a_writer_is_known_at_once_and_after_a_replacement` and `OtherWriter.ThatWritesBeforeAStopAndClosesAfterItIsFoundOut` fail without the fix.
