# A failed replacement left an added volume whose primary the old splitter had

**Found by** a model tester of the hosts. **State:** fixed.

## How it showed

`protect --replace` named the primary of `k/data` as `g/added`, and the successor was killed before the verdict. Group `g` kept a volume that nobody served, so `latest` exited with 5, in 2 of 2 runs.

## Cause

[The earlier fix](failed-replacement-leaves-its-added-volume.md) put off only the primaries that the successor had opened itself. This one came open from the old splitter.

## Options

| Option | |
| --- | --- |
| Let go of it, and open it again once the old splitter has exited | Another program could take it in between |
| **Keep it locked, and start its volume after the verdict** | Built. Only the volumes that keep both name and primary now start before it |

## Cost and test

A renamed volume starts a moment later. `test_a_successor_that_fails_has_added_no_volume` now renames one too, and fails without the fix.
