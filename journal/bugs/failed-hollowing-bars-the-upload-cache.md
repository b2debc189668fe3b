# A failed hollowing barred a node's sound copy

Found by a model tester of 0.4.0.

## How it showed

A hollowing met rot, and stored nothing. The pack was still in its node's upload cache, but was not put back, and a pinned bookmark was lost.

## Cause

Healing took the hollowing's note to mean that a later version exists.

## The fix

It asks etcd, which knows every version. And a later version no longer bars the copy: the journals are tried first, and then the first version is put back all the same, since a collection keeps it beside a damaged one.

## Tests and cost

`UploadCache.ServesAPackWhoseHollowingMetRotOrHasRotted`.
