# A body that is cut short, and has no length, is called damage

**Found by** a model that reviewed the code, and shown by a model tester of the clients. **State:** fixed.

## How it showed

A proxy ended its answers by closing the connection, and cut some in half. `restore --from-store` exited with 6 for a sound bucket.

## Cause

For a whole object, the body's size was taken for the object's. With neither a length nor chunks, HTTP cannot tell a cut from the end.

## Fix

Such an object is asked for again as a range, whose answer names the size. Reading it twice and comparing was the other option, and misses a proxy that always cuts at the same size.
Asking for a range every time would add a failure to handle for each empty object, on every store.

## Test

`S3QuirksTest.AnObjectWithoutALengthIsAskedForAgainAsARange`.

## Cost

Behind such a proxy, each whole object is read twice. Elsewhere, none.
