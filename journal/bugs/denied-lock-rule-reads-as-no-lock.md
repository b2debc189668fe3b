# `AccessDenied` on the lock rule read as "no lock"

Found by a model that reviewed the code. A model that did an administrator's work saw the second form.

## How it showed

With keys that lack one right, a bucket's default retention was never followed, and nothing said so. And a `store.lock` that was set after the kit was written never reached an adopter, which locked nothing.

## Cause

The denial was on the list of answers that mean "no rule", so that plain buckets would need no further right.

## The fix

We first held that a node without the right cannot learn the period, and only raised an alarm. That was wrong: the bucket gives each new object its default. So the node writes an empty one, reads its lock back, and renews by that period and mode.
Only if that shows no lock, which is also what keys without `s3:GetObjectRetention` see, is the rule unknown. `locks-not-renewed` then names the node and the right. Guessing a period there would set locks that nobody can shorten.
To spare plain buckets, it first [asks whether the bucket keeps versions](adopt-as-of-destroys-plain-bucket.md). One that does not can have no lock.

For the adopter we considered a record of the period in the bucket. But the bucket records it already: the label is locked. A node without a rule reads the label's lock, and needs attention while that lasts.
It does not begin to lock by itself, since an owner may be letting the locks run out on purpose.

## Tests and cost

`S3QuirksTest.ALockRuleThatMayNotBeReadIsLearntFromANewObject`, `ALockRuleThatMayNotBeReadIsUnknownIfTheBucketKeepsVersions`, and the end of `test_a_lock_that_is_turned_on_node_by_node_misses_nothing_and_an_adopter_is_told`.
A node without a rule makes one more request every ten minutes. On a bucket with versions and no lock, keys without that right now raise the alarm until they get it.
Each probe stays for one period, so a node makes one an hour, and follows a new default that late.
