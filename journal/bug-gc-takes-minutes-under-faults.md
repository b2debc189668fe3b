# `gc` takes minutes under faults

**Found by** the models that develop Varve and a model in the first check of 0.2.0 and a model tester that checked a record of requests against the promises. **State:** open.

## How it showed

`gc` of a small store can take five minutes while faults go on.

## Suspected cause

In the runs that were traced, the collection had been started again, or had waited for its turn. It took over 200 s in some runs of a long check under faults, and once 309 s. Nobody has looked further.

## Test

It has no test yet. No short input is known that shows it.
