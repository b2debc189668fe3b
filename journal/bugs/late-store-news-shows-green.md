# A node's late news of the store shows as no trouble

**Found by** a system test that failed once, and a model that read the change to that test. **State:** fixed.

## How it showed

At a load of about 130, `test_a_store_outage_has_a_deadline_and_an_emptied_bucket_is_told_apart` saw no attention in `status`. The next `/metrics` still had `store-failing` for one node, with the outage's first `since`.
That this bug caused that failure was never proven: a probe that began in the outage can also fail after it, between the two looks.

## Cause

`survey.cc` takes a node's health, and then asks for its ship counters and its news of the store, with 1.5 s for each. If either was late, the node had a health and no news. The diagnosis reported a node's error only if its health was missing.

The same mistake was in three more questions. A late answer about drills, about collection or about etcd's members was dropped, and with it `damage`, `locks-not-renewed`, `drill-failed` and `etcd-member-down`.

## Options

| Option | Why not |
| --- | --- |
| Call the node down | It names a wrong cause, whose remedy is to start a node that runs. It does nothing for the other three |
| Put the news into the health reply | Peers and hosts ask for that all the time, and it too leaves the other three |
| Wait until all surfaces agree, in the test | That was done first. It steadied the test and hid the bug |

## Fix

One cause, `unanswered`, for any question whose missing answer would look like good news. It is a warning, and carries the error. If the node leads a group, that group has it too.

## Tests

`Status.NoLateAnswerPassesForGoodNews` asks a stand-in node that is late with one answer at a time. `Diagnosis.ALeaderWithoutNewsOfTheStoreNeedsAttention`.

## Cost

A node that is only slow gives a warning. Its alert waits five minutes.
