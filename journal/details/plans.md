# Recovery plans: rarer cases

[The manual's page](../../docs/plans.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Runs

A volume that has been retired since the plan's `point` comes back as a new one, from the standby's disk.

`--resume` never runs `start` over what an earlier run has started since the machine's boot. A failure after the release says which groups are released, since no standby keeps those current. The report marks an unproven point, and a relative one.

The steps of a real run:

1. It checks that the cluster has adopted each group, and that each volume is this host's, has a disk in the plan, and has no live splitter.
2. It waits for the standby to hold each group's point: 30 s, or up to `timeout` while it is fetching. It refuses a standby that stays behind, and names the `point` that would accept it.
3. It releases the disks, and starts one splitter for all of them.
4. It brings the groups up in order. At the first failure it stops, and leaves running what is up.
5. While the applications run, it waits until every disk has been [checked](../../docs/first-write.md#a-disk-that-holds-the-point) and is protected. That takes one reading of a standby's disks. It does not wait for a fill.

Only then has the recovery passed. If you interrupt step 5, the check goes on, and `varve wait GROUP --checked` gives the verdict.

The command may be the splitter itself, or start it and exit. It also gets the options and volumes as `"$@"`, which is safe for paths with spaces.

## A test

A test fails wherever the real run would, if the site were lost at that moment:

- The standby is behind and does not catch up, has an unfinished step, or has a disk that has changed.
- A disk in `disks` is in use, too small or not empty, or cannot be created.
- The plan lacks a volume, or a first copy or a rollback has not ended.
- The bucket lacks data that the moment needs.

Last, it [reads the standby's disks](../../docs/standby.md#reading-the-disks-back), and exits with 4 if one is wrong.

## Going on after a failure

If `stop` fails or is missing, `start` runs only when nothing is connected to the group's volumes. After the splitter has ended, the plan needs the same state directory.

| The run failed because | Before `--resume` |
| --- | --- |
| A disk is wrong, or was touched while no splitter ran. The exit code is 4 | Stop its application. The error names a `varve rollback` that mends the disk and drops the writes since. `varve rollback GROUP@latest` accepts it as it is |
| The disks do not hold the plan's `point` | Roll back to that point, or take it out of the plan |
| The plan lacks a volume | Add it to `disks`, or retire it |
| The site was lost during a rollback | Run the `varve rollback` that the error names |

## The report

| In `report.json` | Meaning |
| --- | --- |
| `passed`, `test`, `began` | After a failure there are also `error` and `exit_code` |
| `serving_seconds` | The time until the volumes were served |
| `up_seconds` | The time until the last group was healthy: the recovery time |
| `groups[].result` | `up`, `failed` or `not started`. Beside it are `started_seconds`, `up_seconds` and `checked_seconds` |
| `groups[].time`, `position`, `unproven`, `warnings`, `age_seconds` | The moment that the application was given, unless a disk was wrong. In a test, its age is the recovery point |
