# A proxy that ends long uploads stops shipping

**Found by** a model tester. **State:** fixed.

## How it showed

On a link of 8 Mbit/s, behind a proxy that allows an upload 60 s, a node sends the same large packs for ever, and nothing ships.

## Cause

By reading, `Uplink` begins by assuming 16 MB/s and learns only from successes, and `Uploader::send` repeats every pack whole and at once.

## Fix

After a cut the client sends less at once, and large objects in parts: see [long uploads](../long-uploads.md).

## Tests

`UploadWindow.*`, `AnUploadThatIsCutGoesOnInPartsAndAbortsThoseOfTheDead`, and `tests/known_issues/fixed/proxy-that-ends-long-uploads-stops-shipping.py`.
