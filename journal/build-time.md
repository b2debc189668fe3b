# What a build costs

Models made these trials with 0.5.0, whose cold release build took 72 CPU minutes. Batches, the two `extern template`s, and the thin libraries are in use. [ci.md](ci.md) has the runs since.

In 20 files, `-ftime-trace` gives 46% to optimising and code generation, and 34% to headers (23% other people's, 11% ours). Instantiation, partly within those, takes 18% for the standard library, 4% for fmt, and about 1% each for the codec, JSON and `Task`.

The objects hold 47 MB of machine code, of which 29 MB are duplicates: **fmt 13.8**, the standard library 5.5, CLI11 2.8, the codec 2.5, JSON 0.9, Boost 0.6.

CPU seconds for those files were 1.25 times a quiet machine's. Differences under 5% are noise.

| Change, by itself | Result | Verdict |
|---|---|---|
| None | 182, 179 s | |
| One `extern template` for fmt | 168 s; about 3 s less in five files. It affects 202 | Kept, as `fmt` |
| The same for `GroupState`'s codec | 180 s | Kept, as `codec`; optional |
| Precompiled header | 159 s | No. About 6% beside batches. CMake's own misses ccache across checkouts; one at a shared path hits |
| `-O2` | 189 s | No |
| `-g0` | 183 s | No |
| Batches of ten, 30 files | 138 s against about 290 | Kept, as `batches` |
| Thin libraries, compressed debug information | Release folder: 862 MB today, 533 in batches, 303 with this too | Kept, as `disk` |
| Shared libraries | Not tried: all links take 19 s | No |
| One build for simulator and release | Not tried; would save 55 CPU minutes | Only if the release ships with `_GLIBCXX_ASSERTIONS`. Benchmark that |
| Slimmer `group_state.h`, `record.h` | Not tried. 325 and 351 files include them; about 139 and 82 use them | Begin with `protocol/log_messages.h`, which 261 include |

Within folders, 101 names collide in `src` and `lab`, and about 30 in tests and benchmarks. Nothing needs renaming: `cmake/batches.py` keeps such files apart at each configure, and 38 commands get a namespace each. The linter still parses each file alone.

| `batches`, `fmt` and `codec` together | Before | After |
|---|---|---|
| Release, CPU minutes under load | About 90 (scaled from 72) | **37** |
| `tests/unit/ship` under ASan | 690 s | 247 s |
| Change of `group_state.h`, release | 325 files | About 29 CPU minutes; longest batch 66 s |
| Edit of one `.cc` file | 9 s | **23 s**, the median batch |

So that header takes about a minute on 32 cores, and longer with the tests. With these patches everything links, ccache hits across checkouts, 239 unit tests pass, all 70 help pages are unchanged, and 12 seeds give the same trace. I made no whole ASan or TSan build with them.
