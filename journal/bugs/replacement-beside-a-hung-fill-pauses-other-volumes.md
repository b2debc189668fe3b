# A replacement beside a hung fill pauses the other volumes

**Found by** a model, by reading its own [fix](replacement-beside-a-hung-fill-holds-every-client.md). **State:** open.

## How it showed

`protect --replace` beside a fill whose disk hangs holds the other volumes for about 11 s before it is refused.

## Cause

The old splitter waits for the fill's write only after it has paused every client.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None. In one run of the earlier bug's case, no write waited for 5 s.
