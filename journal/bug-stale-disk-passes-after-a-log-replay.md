# A stale disk becomes `latest` if its successor began with a log replay

Open. Found by a model tester of the hosts, in what the fix of [a touched stale disk](bug-touched-stale-disk-becomes-latest.md) leaves.

## How it shows

A host crashes, and `latest` is restored and protected elsewhere. The application's replay rewrites five pages with the bytes that they have, and it then flushes 200 new pages. The old file is touched, and protected with an empty state directory.
It is taken, and `latest` lacks all 200 pages, in 2 of 2 runs. Without the replay it is refused. By reading, an old device needs no touch.

## Cause

`Succession::see` samples the first eight writes after a change of disks, and keeps them until they are overwritten. An earlier primary is refused only if it lacks most of them. So four cold writes that changed nothing turn the check off.

## Options

None was built.

| Option | |
| --- | --- |
| Refuse an earlier primary that lacks any sampled write | It would refuse a filled device whose clients have rewritten one. Eight replayed writes would still pass |
| Leave out samples that changed nothing, as [a fill does](bug-fill-takes-the-old-disk-after-a-log-replay.md) | The log does not know the bytes before a write, so a start would need the store. A long replay would leave no sample |
| Spread the sample over all later writes | The likeliest. It changes what existing records do to the state, so it needs a new field |

## Test

[The case](../tests/known_issues/wrong/stale-disk-passes-after-a-log-replay.py) is expected to fail.
