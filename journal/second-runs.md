# Recoveries and fills that are run a second time

A model tester found 16 faults in `varve recover`, `varve standby` and `protect --fill` within a quarter of an hour. Once those were mended, a second found seven more at `a7e536c4`. The [known issues](../docs/known-issues.md) list any that are open.
None loses anything from history. Its 67 random rounds of `restore --onto` and `standby --onto` were all exact.

| Kind | Faults | The rule that we proposed |
| --- | --- | --- |
| A plan that has run once believes that its disks are in order | It ignores a new `point`, an emptied disk and an added volume | Each run ends by asking the cluster what is served, and compares that with the plan: [built](recovery-plans.md#when-a-run-has-passed) |
| `--from` and `--fill` stay on a command line after their work is done | A sparse disk is taken for an emptied one, and a clone's added volume is refused | A claim is an act that the state directory records, and no option of a service |
| A verdict is inferred from the latest state | A later gap hides a failed check. A refusal says that history has every write, though a bypass is unreported | Keep the verdict itself until an operator clears it |

## What we had wrong

The simulator and the tests tried a crash at each step of a first run, and the testers broke none of that. Nearly every find was an operator's second act: running a command again, leaving a flag in place, or emptying a disk as a refusal had advised.
Several of the second seven came from mends of the first 16, since each mend added a guess about such an act. The simulator should draw those acts too.
