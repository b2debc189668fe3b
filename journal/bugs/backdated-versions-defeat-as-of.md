# Backdated versions defeated `--as-of`

Found by a model tester.

## How it showed

On MinIO, keys with a node's rights wrote over each pack, and dated that a millisecond after Varve's version. Every `--as-of` then failed with 6.

## Cause

A version was chosen by its date alone.

## Fix

Where a key has several versions from before the time, `choose_version` reads them and takes one that authenticates. Of packs and timeline objects it takes the largest such, since a layer can be cut short between blocks without the key. `adopt --as-of` puts back the same choice.

Two things are left. A backdated delete marker still hides its key. And someone who also has the encryption key can write versions that authenticate.

## What else was considered

Always taking the oldest version: a date can be set earlier as easily.

## Test and cost

`LockTest.ThePastHasTheVersionsThatAuthenticateWhateverTheirDates`.

A key with several old versions is downloaded once for each.
