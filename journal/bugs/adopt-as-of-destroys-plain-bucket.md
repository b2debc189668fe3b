# `adopt --as-of` destroyed a bucket that keeps no versions

Found by a model tester in the first check of 0.2.0.

## How it showed

On an ordinary bucket, `adopt --as-of T` exited with 0 and deleted all that was stored after T. That included the only copy of each older pack that had been hollowed since, so a bookmark from before T was lost too.

## Cause

The guard asked whether the node has a `VersionedStore`. Every S3 client is one. To hide a key is a plain delete, which is final unless the bucket keeps versions.

## Options

| Way to tell | Why not, or why |
| --- | --- |
| `GetBucketVersioning` | It takes a right that the manual never asked for, and a missing right must not block recovery after an attack |
| Ids of `null` in a listing | Objects from before versioning was turned on have them too, and a suspended bucket has real ids |
| **Write an empty object, and look at its version id** | It shows what the store does now, with the rights that a node has. Two requests |

The probe is under `doctor/`, and is deleted again. It runs before anything else, in a dry run too. A bucket that keeps versions can still have lost a part of its past: see [the older history](adopt-as-of-takes-older-history.md).

## Test and cost

`test_a_bucket_that_keeps_no_versions_stays_as_it_is`, on MinIO, with versioning never on and suspended. It fails on 0.2.0. The command now exits with 2 there.
