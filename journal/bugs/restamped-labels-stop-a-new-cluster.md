# Restamped labels stop a new cluster

The simulator found it, in two of 70,000 seeds: 51575 and 57360 at `60873e5f`. It is fixed.

## How it shows

In a cluster's first seconds, the store hides or refuses a label for a while. Shipping then stays refused, as the bucket "has lost this cluster's label". Nothing has been shipped yet, and nothing is lost. The refusal names `varve adopt`.

## Cause

A label that is stored again has a new stamp, which [counts only once it has been seen beside a proven label](roster-makes-an-empty-bucket-pass-for-ours.md#the-second-fix).
In both seeds each label was stored again, and neither stamp reached etcd. Two such labels count beside etcd's roster, but no roster had been published: in 51575 etcd had none, and in 57360 it had only decided the first.

## Options

None of these was tried.

| | |
| --- | --- |
| Trust both labels while etcd has no roster | Safe, but it leaves 57360 |
| Trust them while the bucket has no roster | A store without its disk looks the same once two uploads have landed in it, and what is shipped there is lost |
| Note in etcd that the first roster is about to be uploaded, and trust them until then | Likely right. It needs a new field, which a cluster of an earlier release lacks |

## The fix

All three keep the cause: a mend overwrites a proof. [Stamps](../whose-bucket.md) have random names, so nothing does, and a proof that was only hidden counts again when it is back.

## Tests

`EmptyBucket.IsNotSuspectedIfItsLabelsWereStoredAgain`, and `EmptyBucket.IsNotSuspectedOnceANewClustersHiddenProofsAreBack`, which races three nodes in 200 seeds.
