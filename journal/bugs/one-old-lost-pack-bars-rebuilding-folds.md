# One old lost pack barred rebuilding compressed data

Found by a model tester of 0.4.0.

## How it showed

A pack with a gzip file was lost while the journals had it. It was not rebuilt, because another group's pack had been lost long before.

## Cause

A rebuilt pack lacks the text of its folds, so all that may copy from it are rebuilt first. Any unreadable pack may, and this one could not be rebuilt.

## The fix

A pack that the journals cannot give no longer bars another. The harm would come if both came back, and a collection deleted the old version with its text. So etcd notes that this pack's earlier versions are kept.
If the rebuild itself deletes a damaged version whose directory is sound, the other pack must have been lost at an earlier check too.

We looked for a proof by times that the old pack cannot copy from the new one. A backlog defeats it: early writes can be shipped late.

## Tests and cost

`Rebuild.HopelessPacksNeitherStarveNorBarAnother`. One key in etcd for each such pack. If the hopeless pack comes back and the rebuilt one's old version does not, its copies of that text stay lost.
