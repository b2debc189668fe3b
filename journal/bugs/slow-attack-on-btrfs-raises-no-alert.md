# A slow attack on btrfs raises no alert

**Found by** a model tester. **State:** open.

## How it showed

Two slow attacks on btrfs raised no alert of encryption. A fast one did.

## Cause

Not traced. Its own plain writes probably outweigh the encrypted ones, which the rule allows to cancel each other.

## What was tried

No fix has been tried.

## Test

None: no case has been written.
