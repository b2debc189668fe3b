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
