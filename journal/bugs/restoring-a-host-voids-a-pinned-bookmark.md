# Restoring one host took back the others' points

The first check by model testers found it. One host of a group was down, the other wrote on, and a bookmark was pinned and restored. The first host's disk was
then put back with `restore --onto` and protected again. The gap reached back to its crash, so the bookmark was refused for good.

## The cause

A start that found its primary changed knew only that this had happened since its last look, and began the gap there. But while no splitter runs, no write is
acknowledged, so those moments lack nothing that was saved. Refusing them cost the saved writes of every other host, for as long as this one had been down.

## The options

| | Why not, or why |
| --- | --- |
| Begin every such gap later, in `GroupState::apply` | A lone start sends the same record, and its moments do lack acknowledged writes. Old journals would also replay differently |
| Always begin at the start | It would serve moments at which the primary is known to have differed |
| Spare only pinned moments | The other hosts' unpinned writes are saved too |
| Begin at the file's modification time | `cp -p` sets that to any time |
| **Begin at the file's change time, or else at the start; call what is before suspect** | Built. The record already had a field for the suspect stretch, so no format changes |

The change time is not believed where it may be the splitter's own last write: within 3 s of the last that the log heard of a busy splitter that crashed. Nor is it
where it has gone back with a snapshot, or where the host's clock has moved by over 2 s against the log's. The first sketch believed any time after the last look,
which would have put the gap back at the crash for a state directory that alone went back.

The gap still reaches back where acknowledged writes may be missing: after a lone start, after a loss in the log, and for an outdated note in a `gap` group.

## The cost, and the tests

A block device has no change time, so the moments between a direct write to it and the next start are now suspect where they were refused. Several tests of `Proof`
asserted the old beginning, and now assert the suspect stretch, its bytes, and the later gap. So does the simulator's judge of an evident change.

`Proof.MomentsBeforeAStoppedHostIsRestoredStayPoints` and `test_a_restore_onto_the_primary_after_a_crash_stands` show it.
