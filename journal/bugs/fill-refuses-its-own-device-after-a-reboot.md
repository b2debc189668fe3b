# A fill refused its own device after a reboot

Found by a model tester of the fixes.

## How it showed

An application rewrote one hot block. After a kill and a reboot no sample matched, and the fill was refused. [The fix before](fill-trusts-its-state-folder.md) had brought this in.

## Cause

A sample was taken once a second, after its write, and nothing noticed when it was overwritten.

## Options

| Option | |
| --- | --- |
| A lasting name for devices | Many have none |
| Sample again after the write that covers the last one | A kill in between leaves none, and a hot block is nearly always in between |
| **Save the new sample before that write, and keep the old** | The target has one of the two |

## Test and cost

`test_it_goes_on_only_with_its_own_target`. Each write over one of the 16 newest samples waits for the plan. Sampling again only when none was left failed the test: the one that was left equalled the moment. Samples that are all zeroed or trimmed still leave only the question at a terminal.
