# A mirror's proof downloads a frame for each page

**Found by** a model tester. **State:** fixed.

## How it showed

Once a database's pack has been hollowed, a mirror could move 50 times its bucket's size, and published nothing meanwhile.

## Cause

The proof had 64 MiB and no scratch file, so scattered differences fetched their bases again and again. [The stress test](../stress-of-0.5.0.md) has the figures.

## Fix

It keeps what it downloads in scratch. [The design](../mirror-proof.md) has the options and the figures.

## Test

`MirrorProof.*`, and `tests/known_issues/fixed/mirror-proof-downloads-a-frame-for-each-page.py`.

That case used to pass by chance. It trimmed a sixth of the volume, and a pack is hollowed only once a quarter of it is dead. So unless the first copy happened to be cut into small packs, nothing was hollowed, and nothing had to be proved.
It now trims a third of every pack, and fails if none was hollowed.
