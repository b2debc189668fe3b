# A stale disk became `latest`

A model tester of the operator's tools and a model that reviewed the code found four ways round the check of a disk's lineage.

| The disk | Why it passed | Now |
| --- | --- | --- |
| Under a splitter that ran through a failback | Only a process's first attachment checked | Each does, if the log has heard anyone since the last |
| An old file with the usual state directory | A note with sessions skipped the test of the file's age | Only a note of that very file does |
| With a note of 0.1.0 | It has no lineage | It is stale if the log has a lineage, and a session that is not its own |
| A block device without a note | It has no time | The log knows its earlier primaries, and a few later writes |

## Telling a stale device from a restored one

Content alone cannot: a fresh device with an earlier point on it is behind too, and must be accepted. Identity alone cannot either, since failing back restores onto the old device. So a device is stale if it was a primary before, and
lacks most of the marked writes that came after. Marking the newest writes was the first idea, but an application that has run on a fill rewrites just those. The marks are the writes that have lasted longest instead.

Reading history for the comparison would have needed no new state, but the full copy at each takeover hides which ranges an application wrote. The marks cost about 200 bytes of state, only for a volume that has changed its primary.

A copy of a stale device, and an old file that has been touched, [were mended later](touched-stale-disk-becomes-latest.md). A former device onto which a much earlier point was restored now needs `--supersede`.

The tests of `Lineage` show the second and the fourth way. The other two have only been shown by their testers' scripts.
