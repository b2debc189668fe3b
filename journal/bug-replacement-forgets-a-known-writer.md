# A replacement forgets a program that has the primary open for writing

**Found by** a model tester of the fixes. **State:** open.

It gets past the fix of [a rollback that ignored a known writer](bug-rollback-ignores-a-known-writer.md), and is no regression.

## How it shows

Another program has the primary open for writing, and `varve status` says so. The splitter is replaced, as by any reload, and the group is `protected` again. The program writes through `mmap` beside a busy client. `rollback` then exits with 0, and a page differs from the bookmark. A shrink exits with 0 too, and cuts that page off.

## Cause

The successor inherits the descriptor without checking who else uses the file (`src/host/service/taking.cc`). `WriteAlarm` learns of writers only when they open it, and neither `Inventory` nor `Bequest` carries them.

## Options

- Pass the known writers on in the bequest.
- Have the successor look for writers, as a first start does, and watch them instead of refusing.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/wrong/replacement-forgets-a-known-writer.py) is expected to fail, and passes with `CONTROL=1`.
