# An added volume hid the others' saved writes

Found by the first group of model testers.

## How it showed

While an added volume was first copied, which can take days, no point gave the other volumes' saved writes, and `latest` exited with 0 without them. Losing the site would have lost them.

## Cause

`first_copies` refused a stretch for the whole group, and did not say why. It also holds rollbacks.

## Options

| Option | |
| --- | --- |
| Ignore `first_copies` under `--volume` | Half a rollback would be a point |
| Leave the new volume out of the moment until it is copied | A restore of the group would succeed without a volume that its application already uses |
| A volume's name in each entry | Entries are joined when they overlap, and when there are many |
| **A second list, `copying`, with a stretch for each volume while no rollback runs** | `first_copies` stays as it is. What the new list does not explain is refused for all, so old catalogues are safe |

`judge_only` gives the state as some volumes see it, and every judgement then runs as before. For the whole group such a moment exits with 5, and so does `latest`. The refusal
names the last whole point and the `--volume` to give. Retention keeps points in the stretch.

## Tests and cost

`AddedVolume.HidesNoSavedWriteOfAnother`, the `AddedVolumeLog` tests, and `test_latest_is_refused_for_the_group_and_exact_for_the_other_volumes`. A script that restores
`latest` during a first copy now fails. The state has one more list, of at most 2,048 entries.
