# Timing every feature again

## The problem

`bench.features` knew none of 0.4.0's commands, looked only at exit codes, and had one fixed estate, to which [earlier work](first-use.md) had been tuned. It now checks each answer outside the timed part, draws its figures from a seed, and has groups of uneven size.
A test fails if a command or a route is missing from [its page](../docs/performance/features.md). No step that ran gave a wrong answer.

Every figure here is of one run, on 32 cores with a load of up to 400. Counts of requests do not depend on that.

## What failed

Our first large estate drew 4,575 bookmarks, and after 13 minutes met the limit of 4,096. Building it starts one process for each bookmark and certificate, which a busy machine makes slow. So the large estate is now smaller than it was: 213 groups for 406, a fifth of the writes and files, and a tenth of the bookmarks and certificates.

The second large run was stopped to relieve the machine, 83 s into the fill of `wide`, when 398 of its 709 volumes were filled. They hold 4 KiB each, and `group show` gave the state `no-splitter` meanwhile. That, and the 30 s of that group's rollback, are the next gaps to trace.

## Earlier releases

The first two columns are of the small estate at a load of about 50 to 100: 6edc5e47 with its own benchmark, and bb838dac with this one. The last is what 6edc5e47's manual gave for its large estate. That was measured for 0.2.0, on eight cores.

| Seconds | 6edc5e47 | bb838dac | The old large estate |
| --- | --- | --- | --- |
| `status --json` | 0.11 | 0.09 | 0.3 |
| `group list --from-store` | 1.7 | 1.5 | 3.4 |
| `restore`: `long`; `wide`; `sparse` | 0.6; 0.4; 0.8 | 0.6; 0.4; 0.8 | 4.8; 1.1; 0.6 |
| The same from the store alone | 1.4; 1.4; 1.4 | 2.1; 1.2; 1.8 | |
| `serve long`, to the first read | 0.11 | 0.18 | 0.2 |
| `mount`, and reading every file | 0.2 | 0.3 | 15 |
| Downloading `long` | 0.4 | 0.3 | 3.4 |
| `history`; `diff`; `bisect` | 0.2; 0.2; 0.9 | 0.2; 0.2; 1.1 | 1.4; 4.9; 2.0 |
| `rollback`: `long`; `wide`; `sparse` | 3.0; 2.7; 2.9 | 2.9; 3.6; 3.6 | 0.8; 1.5; 0.9 |
| `verify long` | 0.6 | 0.7 | 16 |
| `check`; `check long --read-data`; `gc` | 2.4; 3.0; 4.2 | 3.4; 3.0; 4.6 | 12; 21; 13 |
| `node drain`; `node remove`; `adopt` | 7.9; 4.8; 6.7 | 6.1; 5.0; 8.0 | 4.4; 4.2; 13 |
| `group delete` | 0.07 | 2.2 | |

Two losses were not traced: a small rollback took 0.3 s in 0.2.0, and `group delete` took no time in 0.3.0.

## The worst gap: a mirror of many groups

On seven groups the first `mirror --once` took 30 s, and no other step over 8 s. So we gave it 200 groups of 64 KiB. Each variant ran at the same time as the unchanged program, between the same two stores, and `check --read-data` passed on the variant's copy.

| Seconds, with the unchanged program's in brackets | From nothing | Again, with nothing new |
| --- | --- | --- |
| 128 groups at once in place of 32, of which 32 may copy | 169 (188) | 18, 17 (19, 22, 23) |
| **The audit walks 16 timelines at once** | 77 (182) | 24 (22) |

We guessed that the limit on groups was the cause, since each step is a long row of small requests. It gained a tenth, and was dropped. The cause was the audit, which follows the first copy and comes again daily: it walked one group's timeline after another, at half a second each.

The walks could not simply run together. An object that replaces a damaged one is stored once a walk has ended without calling it lost, and another group's walk would never call it so. So the walks that run together mend nothing, and those that met a loss run again one by one.

Left as they are: a start searches and publishes each group's catalogue again, and stand-ins for skipped catalogues are stored one after another, since their order is what keeps a killed mirror readable.

## Why a small restore from the store became slower

[It lost a quarter](cost-of-correctness.md) between 619139f and 6edc5e47. We gave the store a fixed 400 ms, and logged requests in a relay. All three programs restored the same 16 MiB from one bucket.

| Round trips in a row | 619139f | 6edc5e47 | Now |
| --- | --- | --- | --- |
| Finding the catalogue: a listing, and two rounds | 3 | 3 | 3 |
| The timeline, and two for the packs | 3 | 3 | 3 |
| After the last byte: with a current listing; with a lagging one | 0 | 2; 3 | 1 |
| Seconds: current; lagging | 3.3; 3.4 | 4.2; 4.2 | 3.6; 3.6 |

619139f was built without optimisation, which adds a little to its seconds.

It is all [the last look for a gap](bugs/store-restore-misses-a-gap.md), which searched for the newest catalogue from nothing. That fix's own file gave the cost, and we had not connected the two. It does not grow with the volume.

The look must begin after the last byte, so one round trip is the floor. It now asks in one round whether the known catalogue is still whole and has no successor, and lists the folder meanwhile. Any other answer leads to the full search, as before.
Without the listing it would be one request less, but in a bucket that lets no copy be deleted, the listing is what shows the marker of a later catalogue that is lost.
