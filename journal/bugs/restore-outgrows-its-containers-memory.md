# A restore outgrew its container's memory

**Found by** a model tester, from a public report about another product. **State:** fixed.

## How it showed

A restore of 768 MiB under a limit of 512 MiB took over 1,200 MiB, and so would have been killed.

## Cause

`--cache` had a fixed default. Only a node asked how much memory it may use.

## The fix

The default is at most a quarter of the machine's memory, or of its control group's limit, and at least 64 MiB. That holds for every command with the option, and for `check`. A `--cache` that is given is taken as it is.

| Command, on 768 MiB | Limit | Peak |
| --- | --- | --- |
| `restore --to` | 256, 512 and 1,024 MiB | 99, 177 and 289 MiB |
| `check --read-data` | 512 MiB | 191 MiB |
| `standby --once` | 512 MiB, and none | 176 and about 1,550 MiB |

The limits were only shown to the programs, in a private mount, and no control group enforced them. A third would fit too, but the page cache's unwritten pages count against the same limit.

## Tests

`test_the_default_cache_fits_a_limit_on_memory`, and `MachineTest.ADefaultCacheTakesAQuarterOfTheMemoryAtMostButNoLessThanACommandNeeds`.
