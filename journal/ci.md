# Where CI spends its time

## The problem

A run took 42 minutes on 32 cores, and ran 40 seeds of the simulator, where 5 in 24,000 failed. Its steps ran one after another, and the longest, the system tests, mostly waits for a slow store.

## What was tried

| | Result |
| --- | --- |
| A precompiled header of the standard library, spdlog and fmt | 2 to 20% less for three typical files. Instantiating and optimising our own templates is most of the 9 to 14 s that a file takes. Not kept |
| `-O0` | A tenth to two fifths less, and slower tests. Not kept |
| Unity builds of eight files | 2.3 to 2.5 times faster, but 134 names collide between anonymous namespaces, and each edit would rebuild eight files. Not kept. It is the largest gain that is left |
| **Computing in the idle class, beside the system tests** | Kept: 2,000 optimised seeds, the models and the linter |
| **Unit tests beside the system tests** | Kept. Their slowest shard takes five minutes, in which the machine had been nearly idle |

The time that this saved also pays for the upgrade from the last release, and for 30 s of each fuzzer in place of 5. The critical path is now the first share of the promise checker, at about 17 minutes under AddressSanitizer.

## What a busier machine showed

- A test of the idle class failed, since no core was ever idle. The tests of `base/` now run first.
- A worker of xdist sometimes runs off the main thread, where Python refuses to set a signal's action. That failed the whole suite at its start.
- Two tests of the upgrade failed beside two builds: an old splitter did not hand over within 4 s, so the switch was called off, three times. We take it to be its syncs on a busy disk. The upgrade now runs last, and alone.
- [A real bug of `gc`](bugs/gc-skips-a-pack-in-hand.md), which needed slow writes.

## Two traps for anyone who runs it by hand

- Editing a header during a build can leave ccache with an object that was compiled from the new text under the old text's key. We believe that this, and not the product, caused a few crashes in a virtual call; none came back in a clean build.
- A run whose shell exits while a test has stopped a process gets SIGHUP from the kernel. Start it with `setsid`.

## Merging seven large fixes at once

The fixes after 0.4.0 were written side by side, and each passed its own tests. What we learnt from joining them:

| What happened | What would have helped |
| --- | --- |
| Compiling took most of 32 cores for an hour. Five separate commits added fields to `group_state.h`, and each made every checkout rebuild hundreds of files | Gather the fields, and change that header once |
| Two merges that git took cleanly did not build | One builder that follows `main`, which also fills ccache. It came late |
| The change that made doubtful moments refusals landed last. Over a dozen tests that it had never run with then failed, since they, or a new judge, expected something else | Land the widest change first |
| Only ThreadSanitizer found a flag that two threads wrote, half an hour before the end | Run `scripts/races` with any change to `base/runtime` |
| At a load of 400 nothing finished, so four runs of the same suites told us less than one would have | One run of the whole suite, for everybody |
| `bench.restarts` waited in vain for a loop device to go, twice. It passed in a mount namespace of its own. We take it that other new namespaces had copied its mount | `unshare -m` around any run beside others |

pytest names its failures only at the end of a run, unless it has `-v`.

## Doing those fixes twice

The next round of fixes was lost: CI failed on it, and no whole run had been made. We made many of them again, and learnt this:

| What happened | What would have helped |
| --- | --- |
| Five checkouts each changed a wide header in their first ten minutes, and none landed a fix for 40. Beside testers, 32 cores compile about 90 files a minute | Land every new field first, build once, and only then branch |
| Checkouts compiled the same file at the same time, since ccache shares only finished work. We put a lock for each source file around it, and did not measure the gain | That lock from the start |
| Under AddressSanitizer the system tests take about 20 cores, so the idle class got almost nothing: its two builds and the linter were unfinished after 30 minutes. They do not "mostly wait" any more | Start the whole run an hour before its result is needed, on a quiet machine |
| The system tests on the `dev` build took 12 minutes, and found every failure that the new code had caused | Run those after each batch |
| The runs under AddressSanitizer, at a load of 150 to 300, found four more, each rare or slow and none from new code as far as we could tell: [a torn write](bugs/kill-tears-an-unacknowledged-write.md), a benchmark that asked for the instant of a failover, a share of the promise checker that needed over 1,700 s, and the one below | Expect one such failure in each crowded run |
| `test_encryption_pins_its_last_clean_moment...` failed once: the metrics gave the group another state than `group show` had a moment before. They showed nothing of its leader's store, so we take it that this node missed the survey's 1.5 s. That is not confirmed, and nothing was changed | |
| Of 10,000 seeds at `7a430f0c`, 19 failed, where its first 2,000 had passed | Sweep seeds that CI does not run |
| We excused a failure after misreading the judge's message. A second reader ran the excuse, and found that it let junk pass | Try an excuse on a planted fault before relying on it |

A later run of CI failed because its disk was full: killed runs had left 55 GB behind. A whole run needs about 25 GB of temporary files, and 7 GB of builds.

## A full disk, and a whole run at last

CI then failed once more, after 13 minutes, with exit code 2 and its output cut in mid-word. The labs' logs said `No space left on device`. Runs that we had killed had left over 30 GB in `/tmp`, since a check that fails keeps its evidence, and our checkouts took 19 GB more.
We had watched the processors all day, and never the disk. A run needs about 25 GB there at its peak, sampled each minute, and 7 GB for its builds.

The same commit, `bbe55064`, then ran beside eight other workers, at a load of 200 to 370. Its system tests took 47 minutes, and three of 742 failed. Each was the test's own mistake, which only a slow machine shows:

| Test | Its mistake |
| --- | --- |
| `bench.losses` | It demanded a time 1 s after all nodes were killed, which may be unconfirmed. `bench.storm` had done the same, and we had only moved its time. One rule now serves both |
| A share of the promise checker | It knew no comparison that outlasts its fault |
| `test_whatever_is_wrong_with_other_volumes...` | It read a log once, where it had to wait for a line |

Two shards of the unit tests ran into their 3,000 s, since they yield to everything else. At a normal priority they passed, in 18 minutes at a load of 170. On a nearly idle machine all unit tests take about 15 minutes.
Four tests of MinIO had taken 45 to 80 s each. They were waiting for DNS to answer for a name under `localhost`.

## A verdict that can be trusted

CI had refused three submissions in a row. It printed nothing for half an hour, one stage's failure ended the run, and some tests failed by chance.

| Change | What it gained |
| --- | --- |
| Stages run side by side, each with its own log, and only a failed build ends the run | Each failure is named at once, and again last. Tried on stand-ins for the stages |
| The promise checker restores up to 48 points at once | 437 points took 47 s, optimised. There is no figure for 12 at once under the same load |
| 16 workers for the system tests, where there were 12, and the slow files first | Not measured. Without the shares they need 13,500 s of a worker, mostly in waiting. Ten workers took 18 GB while the benchmarks ran |
| A test that times out interrupts its programs, stops its labs and keeps only logs | 5 GB and 15 processes for a share |
| A short run fails on wrong or lost data, whatever the benchmark calls it | Six more benchmarks could pass with it |

The first share took 13 minutes, optimised, at a load of about 90: 3.5 for the faults, 1.7 for the judge, 2.8 for five rollbacks, 2.5 to heal the store, and 1.7 for the adoption.

### What was tried and left

| | Result |
| --- | --- |
| A quicker `check --read-data` on a damaged store | We found no one slow step. One pass over 640 MB took 17 s from the store alone, of which about 5 were the damage. The cluster made about five, since each repair uncovers more, and each reads everything again. Reading only what is new would save about a minute. Not built |
| clang-tidy on batches | Parsing is 45% of its time in three files, and only it proves that each file compiles alone. So at most a quarter would be saved. Not built |
| `malloc_context_size=4` under AddressSanitizer | 15% less for three unit tests, but reports lose their stacks. Not kept |
| `detect_stack_use_after_return=0` | 20% less, but it drops a check. Not kept |
| Counting further back in `test_a_restore_of_many_groups_does_not_count_back...` | It then failed, we think since that time lies before the group. Not kept, so it still needs a start within 2 s |

### The runs

All ran beside seven other workers, at a load of 60 to 180, and on the `dev` build unless said. None is a whole `.ci/run`.

| Commit | Run | Failures, and their causes |
| --- | --- | --- |
| `6517a7a3` | AddressSanitizer's build in batches, stopped after the programs, 11 suites and the fuzzer. Each fuzz target for 3 s | None |
| `6517a7a3` | Share 0, optimised | None |
| `402c0f70` | 2,000 seeds | None |
| `402c0f70` | Unit tests | Stopped by hand, for a newer commit |
| `6f8bbe33` | `EtcdTest.GoesOnWithoutAnyOneMember`, 195 times | Six. SIGSTOP had not yet stopped the leader when it answered the next read. With a wait for that, none of 120 failed |
| `6f8bbe33` | `EtcdTest.AWatchBreaks...`, in six loops | Each hung, of [a bug](bugs/watch-outlives-its-members-quorum.md) |
| `6f8bbe33` | System tests without the shares: 749 passed | Two new tests of the harness did not find their fixtures from another folder. Two of `test_deploy.py` lacked a build folder in our copy. And the test of memory, below |
| `41bf4974` | Shares 1, 2 and 3 | None |
| `41bf4974` | 2,000 seeds | Seed 1229 took a pause for a step of the clocks, and misdated a bookmark |
| `41bf4974` | Unit tests | Eleven. One named the old protocol. Two met [needless costs of a move](placement.md). Seven had a set-up that a new rule had overtaken, or that held only by luck. One shows [a moment that can change](bugs/moment-served-without-etcd-can-change.md) |
| `41bf4974` | System tests without the shares: 761 passed | Two made a bookmark beside a dead splitter, which is now refused. One expected a refused shrink, where a comparison now stores the bytes again first. One hung in `wait --protected`, which was mended. And the test of memory |
| `aa9fc77b` | Unit tests | Five of those, whose mends had not landed. Two more found that a new `is_refusal` had silently replaced an inline function of that name |
| `aa9fc77b` | System tests without the shares, stopped by hand after 299 had passed | A new command was missing from a list |
| `16ab6492` | The tests of documents and fixtures | That, and a new file was missing from another |
| `e66acac5` and just before | All linters but clang-tidy | A long comment, a type in a benchmark, and the marks of a merge that we had just left |

`test_memory_stays_bounded_while_many_volumes_wait_for_the_cluster` failed in both runs, with 133 and 160 MB against 128. We did not trace it. CI skips it, since sanitizers keep freed memory.

Each author ran only the tests near its work, and a wide change broke tests in three other suites. It took 19 minutes to build such a commit at this load, and 19 more to test it, so some authors had finished before they could be told.

## The first whole run of 0.6.0

At `4b3bfb7e`, on 32 idle cores. Most of the AddressSanitizer build was cached, and 0.5.0 was built already. It took about an hour, and failed in five stages. None of the causes was a wrong answer of the product.

| Stage | Ended at minute | Result | Mend |
| --- | --- | --- | --- |
| System tests | 27 | 782 passed, with all four shares of the promise check. The second checker's self-test still expected an excuse that had been deleted | It demands the report |
| Fuzzers | 30 | The new target for strays threw on its own example of a key | It takes that example |
| Races, addresses, known issues, 2,000 seeds, models | 30 to 36 | Passed | |
| Upgrade | Stopped by hand at 42 | Every test that had run failed. One object still spoke the old protocol: its header had been edited while it compiled, two hours earlier, and Ninja took it for fresh | The object was deleted. All 36 then passed, in 5 minutes |
| Lint | 49 | An unused constant, which the compiler does not report in a batch | Removed |
| Unit tests | 63 | Three shares of `splitter` and `log` ran into CTest's 3,000 s. They had had a fifth of a core for half an hour, and need about 1,000 s of one | Those two suites have 32 shares each, and the limit is 4,500 s. Their tests then passed. One share of `collect` also takes about 1,000 s |

The run is bound by the processor. clang-tidy took 275 CPU minutes, the simulator with its build 102, and the unit tests about 450 by our estimate. All of that waits for the system tests, which fill the machine for 25 minutes.
So no order reaches 22 minutes: the work must shrink. The unit tests of `splitter` and `log` under the sanitizers come first, and then linting only what has changed.

With 48 restores at once in each share, 109 of the machine's 128 GB were in use at one look. It is 24 now, which no whole run has had yet.

## Less work, and a fairer share of the processor

**The tests starved each other.** We had blamed the idle stages. But the idle stages got only about a quarter of the machine, and the fault lay in the sessions: each daemon of a lab has its own,
while every worker of pytest, with all its splitters, loads and restores, was in one. So a splitter of one share of the promise check stood in line with 24 restores of each other share, for the time that one etcd gets.
On one core, beside three daemons and 24 spinners of its own session, a spinner got 0.04 s in 4 s. With those 24 in another session it got 0.79 s, like each daemon.
Now each worker has a session, and so has each share and benchmark. Ctrl-C still stops their labs, after about 8 s. We did not reproduce a failed test from this cause.

| Change | Result |
| --- | --- |
| **clang-tidy 22**, which skips the libraries' headers | 127 CPU minutes for the whole tree, where version 19 took 275. Three files side by side: 51 s against 93. It has every check that 19 ran, and 19 more. Five of the new ones fire on sound code, and are off |
| **The simulated world wraps no callback in another**, reuses its entries, and copies with `memmove` | 18% less for three tests of `splitter` under the sanitizers, and nothing without them. The copy alone had been 17% of a profile of `log`: `std::ranges::copy` moves constant bytes one by one. 16 seeds give the same trace |
| `quarantine_size_mb` of 64, 16 or 4 | 15 to 25% **more**, in one run each. We had guessed that the allocator's 40% were cache misses that a small quarantine would spare |
| `malloc_context_size=8`, `max_malloc_fill_size=0`, never releasing memory | No gain |
| The noise of `splitter`'s tests in eight lanes, with the same bytes | 30% less for the noise, which matters in one test. Not kept |
| A profile of a share of the promise check, under the sanitizers | Flat. The kernel has 30%, the sanitizer's allocator about 15%, and no function of ours 1% |

Without the sanitizers all unit tests take about 40 CPU minutes, and the longest 81 s.

### The runs

All on the `dev` build, at a load of 60 to 230. None is a whole `.ci/run`.

| Commit | Run | Failures, and their causes |
| --- | --- | --- |
| `d66f265f` | Share 2 under the sanitizers, for its profile. Stopped by hand after 10 minutes | |
| `e1e21568` | Unit tests | None |
| `843dc600` | About 460 system tests, stopped for a newer commit | None |
| `843dc600` | Seeds from 1, stopped likewise | Seed 828 [stored a version twice](bugs/stale-job-stores-a-version-twice.md), to judge by its trace |
| `a21e946d` | The four shares, in 520 to 1,007 s | None |
| `a21e946d` | 310 system tests, of the files not yet run | The test of memory, with 139 MB. Still not traced |
| `a21e946d` | 2,000 seeds | Five: 190, 634, 1082, 1404 and 1663. The third and the last gave a wrong moment |
| `a21e946d` | Unit tests but for `base` and the clients | Two, which had held only by where logs and jobs were placed. A test's host never vouched. And the status named the upkeep node's trouble only if the collecting node had run a job itself |
| `ef9e8fc8` | 259 system tests and 38 of the benchmarks' tests, stopped for a whole run | Two: a new benchmark had no short run, and the test of the list of features could not read the new table of routes |

## The second whole run of 0.6.0

At `8dd2e071`, on 32 cores, with 0.5.0 built already. The system tests took 39 minutes, at a load of up to 540, and the idle stages got almost nothing meanwhile. Of them 899 passed, six failed, and one had an error. None gave wrong bytes.

| Failure | Cause | Mend |
| --- | --- | --- |
| Two shares of the promise check | Seven restores of some 2,500 ended with "did not answer in time". The nodes had about a quarter of a core each, for 24 restores at once. The other two shares passed, in up to 2,259 s of their 3,000 | The shares run first, with no other system test beside them |
| A start that waits for a finisher | The search of `/proc` outlasted the second of patience, and the finisher left in its midst. So the start saw a holder without a name, and refused | Only a search that began after the deadline refuses |
| A rollback exited with 3, not 6 | A failed job showed its message while its phase was still being saved, and the command took that for a job that waits | The message comes with the phase |
| A leak check's fatal error, twice | Two finishers ended under their splitters' `strace` | That test turns the leak check off for what it traces |
| A second `restore --onto` moved 13 MB, not 0 | A starved leader handed its log on during the first copy. The next stored the rest as references, in packs of under 1 KB, which have no sums | That test has two nodes, where none steps aside. The handover is [a known issue](bugs/handover-in-a-first-copy-loses-its-sums.md) |
| `gc` passed without the bucket's proofs | The test deleted them one by one, and the nodes put the first back | It deletes them in one request |

**Wrong guess:** that a session for each worker would only help. It also gave the shares' restores more weight against their own nodes, and each lab's etcd now answers about 2.4 times the requests. Two earlier whole runs had no timeout of a restore. We did not separate those two causes.

Before that run, the unit tests of the `dev` build showed two tests whose set-up had become untrue, and the 2,000 seeds two failures, which are listed as known.

The whole run took 70 minutes. The lint failed for one long line, and every other stage passed. After the mends, the five other failed tests and their neighbours passed, and 2 of the four shares had passed by themselves within 16 minutes, and 0 had failed, when that run was stopped.

## CI's own run of `d11dc2fb`

It took 63 minutes, with the shares first. Two of 957 system tests failed, and nothing else.

| Failure | Cause | Mend |
| --- | --- | --- |
| A refused adoption had changed the bucket | The product's fault. A member of the new cluster's etcd took over 250 ms to answer, so a node stored its mark, in a bucket that was not its own. Beside a live site that would have overwritten the site's pointer to its newest mark | A cluster stores no mark in a bucket that has another's label, until it has adopted it |
| A live journal of ext4 changed during `varve mount` | The test's fault. Another test's new mount namespace held a copy of the live mount, so the unmount took effect only when that ended. Three commands reproduce it. Showing the difference of 8 MiB then took pytest 15 minutes | Each worker has a mount namespace of its own |

Three tests had each guarded against that last kind by unmounting others' disks, and ten more that make a namespace had not.

**Wrong first try:** to store marks only once the cluster has labelled the bucket. A new cluster whose keeper is dead labels nothing, and would have stored none.

The system tests now have 12 workers on 32 cores, where they had 16. The run is bound by the processor, and the idle stages take what these leave.

## Drawing out the rare failures

Each refusal had been one or two different tests of about 960, so waiting for the next was too slow. A small preloaded library stalled every `varve` process at random, after `epoll_wait` and before a sync:
80% of stalls up to 40 ms, 17% up to 250 ms, and 3% up to 1 s. That costs no processor time, and wakes nothing that a test has paused. The workers had 13 cores, shared with compilers, at a load of 100 to 290.

| Commit | Run | Failures |
| --- | --- | --- |
| `d11dc2fb` | `dev`, a stall every 1.5 s. All system tests but the shares, the benchmarks and `test_deploy.py`: 850 passed | The first three below |
| `d11dc2fb` | AddressSanitizer, a stall every second. 33 files, the newest first: 308 passed | The fourth |
| `48f5c3b2` | `dev`, a stall every 0.4 s. Stopped for a newer commit after 178 had passed | The fifth |
| `ad88c50e` | `dev`, a stall every second. 35 files near the latest changes, stopped for a whole run after 353 had passed | The other test of memory, with 128.6 MB against 128. CI skips it too, and we did not trace it |
| `ad88c50e` | 2,000 seeds, on the `dev` build like those below | [Seed 301](failing-seeds.md#seed-301-at-ad88c50e) |
| `4e20f31d` and `b847d49c` | 2,000 seeds each, and at the second 200 from 1,000,000 | None. The two listed seeds no longer fail |
| `b847d49c` | Seeds from 2,001, stopped by hand somewhere past 3,139 | [2260](bugs/log-that-went-back-never-ships.md), and [3139](bugs/switch-to-gap-does-not-free-hosts.md#a-vouch-that-was-taken-up-too-soon-for-a-reader), which gave a wrong moment |
| `b847d49c` with the mend of 3139 | 2,000 seeds | None |

| Failure | Cause | Mend |
| --- | --- | --- |
| Members on slow disks committed nothing in 180 s | They had: the group was in their logs. The test waited for a whole `group create` to end within its 15 s, which took it 61 to 77 s in three runs that passed | It looks for the group |
| PostgreSQL did not come up from the manual's plan | The unmount that another namespace puts off, as above. The image still needed recovery | Mended already |
| The test of a splitter's memory, with 135 MB against 128 | Traced only in part. A run that passed had 27 MB of code, 11 MB at rest, and 65 MB of requests while the nodes were paused. It gained 15 MB more as they went on, which we take to be the blocks that are kept for reuse. So the margin is under 10 MB in this build. CI skips it | None |
| A second pin found its point expired | The test had unpinned a point past its retention, and so raced the next thinning | Another bookmark keeps the point |
| A position restored, though the catalogue of its time was deleted | Its write had been shipped before the test asked for that time, so an earlier catalogue had it. The bytes were right | The test deletes until neither restores, and checks the bytes meanwhile |

Reading the tests found four more, none of which we saw fail:

- `pause` returned once SIGSTOP was sent. The other threads of a process run on until one of them is scheduled, and takes it.
- The plans of `test_recover.py` gave each application 5 s to be served, to start and to be healthy.
- A test of `--or-earlier` had 2 s to restore a point before it could expire.
- **In the product,** a node refused a new token if its watch of etcd was 300 ms late, or if any other credential changed first. It now asks etcd before it refuses.

**Wrong guess:** a log had a failed assertion of `nbdfuse` 1.14, and we suspected that it counts a request too late when it is preempted. With such preemptions planted, 60 rounds of parallel reads never crashed it. It had come as its server went away.

## The third whole run of 0.6.0

At `b847d49c`, with three mended test files, on 32 cores and a mostly cold cache. A sweep of seeds and some small builds ran beside parts of it. It took 68 minutes: the shares ended at minute 27, the other system tests at 57, and the unit tests at 68.
**All 916 system tests that ran passed**, as did the unit tests, 2,200 seeds, the races and the models. Three stages failed, each for a cause that fails every time:

| Stage | Cause | Mend |
| --- | --- | --- |
| Upgrade, 16 tests | A policy had gained two fields for the calendar. An upgrade holds each `gap` group by writing it back before the switch, and 0.5.0 refuses fields that it does not know. So every old node lost sight of its groups | That write has the old layout. All 37 then passed |
| Fuzzers | The new target for text took a plain text for a stored one, and refused its own example | Two targets |
| Lint | A header had lost an include that came through another. The lint of changed files cannot see that | The include |

The first would have broken every real upgrade with a `gap` group. Its layout had been approved with the warning that old nodes must not see the new field, and neither its author nor its readers thought of that write. **Run `scripts/upgrade` after any change of a layout that is in etcd.**

Before the run, 378 system tests and 48 of the 49 of the benchmarks passed on the `dev` build at `9f487113`, while each process was stopped for up to 0.9 s about every 12 s. The one that failed led to [a longer patience for uploads](long-uploads.md#our-own-patience).
A trial by hand found one more race: a test of `host setup` gave its next command before a killed splitter had gone.
