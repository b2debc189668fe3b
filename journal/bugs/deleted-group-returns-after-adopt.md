# A deleted group came back after an adoption

Found by a model tester. It is fixed.

## How it showed

A group was deleted "for good", and the site was lost before the next collection. The cluster that adopted the bucket had the group again, raised alerts for it, and restored it with `--all`.

## Cause

A deletion changed only etcd. The next collection published the empty catalogue that marks it.

## The fix

| Option | Verdict |
| --- | --- |
| A marker object of its own | Every reader of the bucket would have a second thing to look for |
| Refuse to delete while the store takes no uploads | Deleting a group is the way out of a full bucket |
| `group delete` publishes that catalogue itself, and fails if it cannot | Built (`node/collect/burial.cc`). The group is deleted either way, and the error says that `varve gc` finishes it |

## Test and cost

`test_a_deleted_group_stays_deleted_after_an_adoption`. A deletion takes about ten more round trips to the store. A group that was deleted by mistake can no longer be read with `--from-store` until the next collection.
