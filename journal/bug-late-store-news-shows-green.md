# A node's late news of the store shows as no trouble

**Found by** a system test that failed once, and a model that read the change to that test. **State:** open.

## How it showed

At a load of about 130, `test_a_store_outage_has_a_deadline_and_an_emptied_bucket_is_told_apart` saw no attention in `status`. The next `/metrics` still had `store-failing` for one node, with the outage's first `since`.

## Cause

This is known from reading, not from a run. `survey.cc` takes a node's health, and then asks for its ship counters and its news of the store, with 1.5 s for each. If either is late, the node has a health and no news. `diagnosis.cc` reports a node's error only if its health is missing, and skips missing news. So neither `node-down` nor `store-failing` shows.

That this caused the failure is not proven. A probe that began in the outage can also fail after it, between the two looks.

## What failed

The test now waits until all surfaces are clear together. That steadies the test and hides this bug; it is no fix.

## The fix to try

Raise a symptom when a node has a health and no news of the store. Its cost is an alarm from a node that is only slow.

## Test

It has no test yet. One would give the diagnosis a survey with such a node.
