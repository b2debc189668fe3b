# A resumed fill still took the volume's old disk for its target

Found by a model tester of the fixes.

## How it showed

The first fix of [a fill's target](fill-trusts-its-state-folder.md) accepted a disk that had any one sampled write. A write that left the start of its page as it was matched the old disk too, which then served its old bytes for every flushed write.

## Cause

We had assumed that what a client writes differs from the moment. File systems rewrite mostly unchanged pages all the time.

## Options

| Option | |
| --- | --- |
| Demand that most samples match | The real target loses samples to later writes |
| Compare with the moment when sampling | A write would wait for the store |
| **Compare when the target is in doubt** | Samples that equal the moment are left out. A sample now covers 4 KiB |

## Test and cost

`test_it_goes_on_only_with_its_own_target`. A fill whose target has another identity first reads up to 256 pages of the moment.
