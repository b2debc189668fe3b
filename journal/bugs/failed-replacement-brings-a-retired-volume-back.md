# A failed replacement brings a retired volume back

Found by a model tester.

## How it showed

A volume was retired while its splitter ran, and was then left out of a `protect --replace`, as hosts.md asks. The new splitter was killed while it took over. The old one served on, and added the volume to the group again. Its log did not say so. A first copy began, and `restore shop@latest` exited with 5: "the first copy of old had not ended". Those moments of the whole group stay refused.

If the replacement succeeds, the volume stays retired and `latest` restores.

## Cause

By reading: after a failed handover, `Station::reopen` (`host/service/station.cc`) makes every volume of the old command line anew, as a start does. A start adds a retired volume again, and nothing tells it that this one was only passing through.

## Fix

The old splitter does not start again a volume whose protection has ended and which the successor left out. Such a volume has no clients, or the replacement would have been refused.
It is then not served, as the operator asked. One that the new command line names is added again, as it would have been by the successor.

## Tests

`test_a_successor_that_fails_needs_no_old_certificates_and_brings_no_retired_volume_back`.
The first case is `tests/known_issues/fixed/failed-replacement-brings-a-retired-volume-back.py`.
