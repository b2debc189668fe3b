# A replacement beside a hung fill holds every client

Found by a model tester.

## How it showed

The disk of a volume that was being filled hung, and the splitter was replaced. A sound volume's write waited for all of 75 s.

## Cause

The old splitter had paused its clients, and waited for the fill's write without a deadline. It must not hand that primary on, since the write could land after the successor's.

## Fix

The wait ends a second after the stop's own limit. The old splitter then refuses, and starts its other volumes again. The hung one starts once its write has ended.
The other volumes still waited for about 11 s in each try, until [that was mended](replacement-beside-a-hung-fill-pauses-other-volumes.md).

## Tests

`test_a_fill_whose_write_hangs_refuses_a_replacement_and_goes_on_later`.
The first case is `tests/known_issues/fixed/replacement-beside-a-hung-fill-holds-every-client.py`.
