# A failed replacement left its added volume in the group, which then had no point

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A volume was added with `protect --replace`, and the successor died while it started its volumes. The old splitter served on. But the group now had a volume in its first copy that nobody served, so `latest` exited with 5.

## Cause

The successor started all of its volumes before the verdict, and the old splitter restarts only its own.

## Options

| Option | |
| --- | --- |
| Have the old splitter retire the added volume | It may have been there before, with a history |
| Open added primaries only after the verdict | A mistyped path would no longer refuse the replacement |
| **Open them to check them, let go, and open them again after the verdict** | Built, with the wait that a hung primary already has |

## Cost and test

An added primary is not locked during the handover. If a program opens it for writing just then, that volume alone fails, and says so. A primary that the old splitter had under another name was [put off later](failed-replacement-leaves-its-renamed-volume.md).

`test_a_successor_that_fails_has_added_no_volume` fails without the fix.
