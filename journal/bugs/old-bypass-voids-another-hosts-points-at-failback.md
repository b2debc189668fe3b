# An old bypass took back another host's points

Found by a model tester.

## How it showed

A host died in a bypass, and its volume ran on elsewhere. At the failback, a gap took the other host's last minute, with a pinned bookmark.

## Cause

The state directory still had the bypass, and reported it for a disk that history had left. The log let any report reach back a minute before the volume's last record, whoever had made that.

## Fix

Each check promises that no bypass begins for 2 s, and no report takes a promised moment back. A new lineage also ends the last one's right to bypass.

## Cost

Nine bytes in each check.

## Test

`ExactOrRefused.AnOldBypassTakesNothingFromTheHostThatWentOn`, and `tests/known_issues/fixed/old-bypass-voids-another-hosts-points-at-failback.py`.

## What was tried

Having the splitter drop the report for a new disk was rejected by reading. The file is for the whole group, so a sibling on its old disk, or a second start, would still have reported it.
