# Telling a live bucket's owner from a dead one

## The problem

A model tester rehearsed the loss of the site by the manual. `adopt` asked what it would ask of a dead site, and production never shipped again.

## Options

The two clusters may share nothing but the bucket. The owner may be idle, and a dead one may have written a second ago.

| Option | Verdict |
| --- | --- |
| The age of the newest catalogue | Wrong both ways, and it compares two sites' clocks |
| Call the owner's nodes | Another site seldom reaches them, and has no certificate of theirs |
| A heartbeat object, which the adopter watches | At one every 2 s, 1.3 million PUTs a month, each a version that Object Lock keeps |
| A question in the bucket, which the owner looks for | Built. GETs cost a tenth as much and leave nothing |

In each 2 s about three nodes look, drawn by chance, so the cost does not grow with the cluster and no rack is needed. The adopter waits 7 s. With at most three nodes all look each time; with many, the chance that none does in
three periods is about 1 in 8,000. That was too much for a fence that is final, so now every node looks: 6 GETs a second for twelve. A node answers from its last copy of the owner's record, so an outage of etcd does not silence it.

Silence proves nothing: the owner may be cut from the store, or run 0.3.0. Eras keep such an adoption safe, as before.

## Cost

1.5 GETs a second for a cluster, and 7 s for each adoption of a dead site, twice if it asks for a confirmation. `--fence` skips the wait.

## Tests

`test_a_live_clusters_bucket_is_adopted_only_with_fence`, and `RollCall.*` in the simulated world.

The first once failed in CI, since it expected nothing under `roll-call/` after a refusal. Up to three nodes answer, and the adopter leaves at the first answer, so a second can land after it has tidied up.
We thought of having that node remove its own answer. But a late removal could erase the answer to the next question, and a live owner would then look dead. So the object stays, and a test shows that it answers nothing else.
