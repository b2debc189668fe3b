# A freeze took effect after its thaw

A model tester that did an administrator's work found it, with the manual's own hooks. In a stall, `fsfreeze` waited in the kernel for a write. At the timeout the
splitter sent SIGKILL and ran `thaw`, which failed, since nothing was frozen yet. When the stall ended, the freeze completed, and the application hung for good.

## The cause

A killed process was taken for one that had ended, and a thaw was tried only once.

## The options

| | Why not, or why |
| --- | --- |
| Wait for the shell | It dies at once. The process that is stuck is its child |
| Wait until a signal to the process group finds nobody | It finds zombies, which in a container nobody may reap |
| Wait for the end of a pipe that the command inherits | A helper that has left the group on purpose holds it for ever |
| **Look in `/proc` for a live member of the group** | Built. It runs only after a kill, at most twice a second |
| Thaw at once, and again when the freeze has ended | `unfreeze A && unfreeze B` would thaw A, and then fail on A for ever |
| Only repeat the thaw | One that ends in `true` succeeds too early |

The thaw is also repeated until it succeeds, with pauses from 1 s to 5 minutes. `fsfreeze --unfreeze` fails where nothing is frozen, and nothing tells that from a real
failure, so the next freeze or the removal of the marker ends the tries. A thaw that waits for a stalled volume is not killed, since what it had left to do would be lost.

The bookmark's command still fails at the timeout, and up to 5 s later than before. While the killed freeze lingers, the host refuses another freeze and a replacement.

`test_thaw_follows_a_freeze_that_outlives_its_timeout` shows it with a real `fsfreeze`. `Freeze.ThawWaitsUntilAKilledFreezeHasEnded` and `Freeze.ThawRunsAgainUntilItWorks` check the order.
