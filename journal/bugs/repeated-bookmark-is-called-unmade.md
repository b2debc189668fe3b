# A repeated bookmark is called unmade

**Found by** a unit test. **State:** open.

## How it showed

If a request for a bookmark is repeated after a failover, while a host has yet to vouch, it can say that no bookmark was made, though one was.

## Cause

`Bookmarks::create` judges the present before it looks for a bookmark with the request's token.

## What was tried

No fix has been tried.

## Test

None: `Bookmarks.EveryRequestIsSafeToRepeat` showed it, and now lets the host vouch first.
