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

## A third tester

Once those rules were built, a third model tester found eight more faults in six minutes. Its ten random fills through kills, bypasses and rollbacks were all exact.

| Kind | Faults | Rule |
| --- | --- | --- |
| A name is resolved once for each volume | One volume's fill ended a gap, so the next got a later `latest`, and the group was torn. A bookmark was made again between two volumes | Volumes that were named together get one position. The exception is a volume that has saved writes since `latest` was first resolved, which must keep them. A bookmark is still pinned by its name, since that name can be the host's permission |
| A verdict is read too early, or by only one command | `wait --filled` looked before the splitter had attached. `recover` did not look at the fill's point | Look again once every splitter has been heard. Both commands use one function |
| "Unchanged" was a list of the changes that we had thought of | A bypass and a resize were missing from it | A disk holds its point only until its next lapse, write or resize |
| An exception was wider than its reason | Every refusal of an added volume meant "a leftover flag". A present disk was never searched for marks | Only a disk with data, or a point without that volume, means that. Any disk that changed while no splitter ran is searched |

The eighth was a refusal: `recover` took a disk that began with 1 MiB of zeros for an empty one. It now looks at 256 MiB. Reading all of it would double the start on an empty device, which the splitter reads anyway.

A fourth tester then tore a group in the same way with two splitters. So while a gap holds `latest` back behind another volume's writes, it counts as a moving point, which a part of a group is refused.
